package sim

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

func TestRecoveryEntriesSurviveImportAndRestartInClusterVersion1(t *testing.T) {
	configure := func(p *parameters) { p.holdProbability, p.storage.RestoredLogBytes = 1, 1 }
	runConfigured(t, 3, configure, func(s *simulation) {
		requireRecoveryEntries := func(event string) {
			s.waitUntil("every member serves and knows the recovery after "+event, func() bool {
				return !slices.ContainsFunc(s.listMembers(), func(p *process) bool {
					return p == nil || !p.isServing() || len(p.replica.ListUnrecordedRecoveries()) == 0
				})
			})
			// The members trim their logs in this time.
			s.runFor(4 * time.Second)
		}
		s.hosts[0].injectColdCopy()
		requireRecoveryEntries("the operator's command")
		if !s.hosts[0].injectWipe() {
			s.fail("scenario", "member 1 cannot be wiped")
		}
		requireRecoveryEntries("an import")
		s.injectOnEach(1, (*host).injectPowerLoss)
		requireRecoveryEntries("a power loss")
	})
}

// Release 0.2.0 passes the command on without FlagReadsExtension and without the required log.
func TestCommandOnlyFromFirstReleaseElectsNoOldCopy(t *testing.T) {
	runConfigured(t, 3, func(p *parameters) { p.holdProbability = 1 }, func(s *simulation) {
		copied, lagging, current := s.hosts[0], s.hosts[1], s.hosts[2]
		backup := copied.disk.Clone()
		lagging.killProcess()
		lagging.downUntil = s.now + 2*time.Second
		s.runFor(time.Second)
		s.cutLink(current, copied, 8*time.Second)
		s.cutLink(current, lagging, 8*time.Second)
		copied.replaceDisk(backup, damage{isLost: true, isUndetected: true})
		copied.injectPowerLoss()
		s.waitUntil("the copy asks for the operator", func() bool { return copied.process != nil && copied.process.status.Recovery.NeedsOperator() })
		message := raft.AppendMessage(nil, &raft.Message{Type: raft.MessageAcceptDisk, From: lagging.id, To: copied.id, Incarnation: lagging.process.incarnation})
		header := binary.LittleEndian.AppendUint32([]byte{1, frameKindRaft}, uint32(len(message)))
		lagging.deliverDatagram(copied, append(header, message...), 0)
		if s.runFor(2 * time.Second); s.findLeader() != nil {
			s.fail("scenario", "a leader was elected without member %d", current.id)
		}
	})
}

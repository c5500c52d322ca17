package sim

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// One member is down during a compare whose operand has the CRC32C of a different value. Every copy of that value is then lost.
func TestLaggingMemberImportsResultOfCollidingCompare(t *testing.T) {
	runConfigured(t, 3, configureLostCompare, func(s *simulation) {
		var segments [][]segmentFile
		var lost *mvccpb.KeyValue
		s.waitUntil("a current value can be damaged", func() bool {
			var values [][]byte
			segments, values = s.listCorruptibleValues()
			for _, current := range s.oracle.model.readRange([]byte(firstKey), []byte(endKey), s.oracle.model.revision) {
				if containsValue(values, current.Value) {
					lost = current
				}
			}
			return lost != nil
		})
		s.workload.isPaused, s.faults.values.lost = true, [][]byte{lost.Value}
		for i, h := range s.hosts {
			h.process.maintenance.starvedUntil = s.now + time.Hour
			s.corruptValue(segments[i], lost.Value)
		}
		s.findFollower().process.applier.starvedUntil = s.now + time.Hour
		leader, operand := s.findLeader(), bytes.Clone(lost.Value)
		binary.LittleEndian.PutUint64(operand, binary.LittleEndian.Uint64(operand)^(crc32.Castagnoli<<1|1))
		leader.submitTxnRequest(&pb.TxnRequest{
			Compare: []*pb.Compare{{Key: lost.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: operand}}},
			Success: []*pb.RequestOp{newPutOperation(&pb.PutRequest{Key: lost.Key, Value: operand})},
		})
		s.runFor(100 * time.Millisecond)
		for _, h := range s.hosts {
			h.killProcess()
			h.downUntil = 0
		}
		s.runFor(5 * time.Second)
		s.workload.isPaused = false
	})
}

// An equal CRC32C does not prove an equal value, and a client may have seen either result before the crash.
func TestNoMemberGuessesResultOfCompareOfLostValue(t *testing.T) {
	runCompareOfLostValue(t, false)
	runCompareOfLostValue(t, true)
}

// Bug 120.
func TestHintDecidesCompareOfLostValue(t *testing.T) {
	for _, isMemberDown := range []bool{false, true} {
		runConfigured(t, 3, func(p *parameters) { configureLostCompare(p); p.omitsCompareHints = false }, func(s *simulation) {
			s.requireCommitAfterLostCompare(isMemberDown)
		})
	}
}

func (s *simulation) requireCommitAfterLostCompare(isMemberDown bool) {
	s.loseResultOfCompare(isMemberDown)
	s.waitUntil("a member leads", func() bool { return s.findLeader() != nil })
	s.findLeader().measureCommit(progressTimeout)
	s.workload.isPaused = false
}

func configureLostCompare(p *parameters) {
	p.keyCount, p.raft.MaxLogBytes, p.holdProbability, p.omitsCompareHints = 48, 8<<20, 0, true
}

// loseResultOfCompare corrupts every copy of a value, commits a compare of it, and restarts all members before they apply that.
// It returns the leader's applied index before the compare.
func (s *simulation) loseResultOfCompare(isMemberDown bool) (appliedIndex uint64) {
	var segments [][]segmentFile
	s.waitUntil("a current value can be damaged", func() bool {
		var values [][]byte
		segments, values = s.listCorruptibleValues()
		for _, current := range s.oracle.model.readRange([]byte(firstKey), []byte(endKey), s.oracle.model.revision) {
			if containsValue(values, current.Value) {
				s.faults.values.lost = append(s.faults.values.lost, current.Value)
			}
		}
		return len(s.faults.values.lost) > 0
	})
	s.workload.isPaused = true
	for i, h := range s.hosts {
		h.process.applier.starvedUntil, h.process.maintenance.starvedUntil = s.now+time.Hour, s.now+time.Hour
		for _, value := range s.faults.values.lost {
			s.corruptValue(segments[i], value)
		}
	}
	leader := s.findLeader()
	appliedIndex = leader.machine.Applied().Index
	leader.submitCompares()
	s.runFor(100 * time.Millisecond)
	absent := s.findFollower()
	for _, h := range s.hosts {
		h.killProcess()
		h.downUntil = 0
	}
	if isMemberDown {
		absent.crashPermanently()
	}
	s.waitUntil("the former leader runs", func() bool { return leader.process != nil })
	return appliedIndex
}

func runCompareOfLostValue(t *testing.T, isMemberDown bool) {
	counters := runConfigured(t, 3, configureLostCompare, func(s *simulation) {
		appliedIndex := s.loseResultOfCompare(isMemberDown)
		s.runFor(progressTimeout)
		for _, p := range s.listMembers() {
			if p != nil && !s.isLostValueError(p.replica.Applier().GetBlockedEntry().Cause) {
				s.fail("scenario", "member %d has applied index %d after %d, and its applier reports %v, expected the lost value",
					p.id, p.machine.Applied().Index, appliedIndex, p.replica.Applier().GetBlockedEntry().Cause)
			}
		}
	})
	if counters[lostCompareCounter] != 1 {
		t.Errorf("isMemberDown=%t: the members did not keep waiting for the result of the compare", isMemberDown)
	}
}

func TestValueCorruptionWithCompareHints(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		result := runScenario(seed, newTestOptions(), func(s *simulation) {
			s.parameters.holdProbability = 0
			runValueCorruptionScenario(s)
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

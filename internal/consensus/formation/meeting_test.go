package formation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// createRestore returns the descriptions of a cluster that is restored from a backup of source at peers, on machines without a host record.
func createRestore(t *testing.T, source Identity, peers []Peer, clusterID uint64, now time.Time) []Identity {
	members := createCluster(t, peers, clusterID, true, []Identity{{Position: source.Position}}, now)
	for i := range members {
		members[i].SourceVoters, _ = Lineage{Source: source.Position.Configuration}.ListSourceVoters()
		members[i].HasTakenSourceURL = Lineage{Source: source.Position.Configuration}.HasSourceVoterAt(members[i].Position.Configuration)
	}
	return members
}

// addPeer returns member after its cluster has added peer with a random ID.
func addPeer(member Identity, peer Peer) Identity {
	configuration := *member.Position.Configuration
	configuration.Members = slices.Clone(configuration.Members)
	added := configuration.Members[0]
	added.ID, added.Generation, added.Name, added.PeerURLs = ^uint64(0)-1, 0, peer.Name, peer.PeerURLs
	configuration.Members = append(configuration.Members, added)
	member.Position.Configuration = &configuration
	return member
}

// meetingPhase is the state of a cluster whose members act together.
type meetingPhase int

const (
	phaseDown meetingPhase = iota
	phasePaused
	// phaseResumed lasts for the survey that precedes a serving period.
	phaseResumed
	phaseEstablished
	phaseStopped
)

func describeInPhase(member Identity, phase meetingPhase) Identity {
	member.IsServing = phase == phaseResumed || phase == phaseEstablished
	if phase == phaseEstablished {
		member.ServingDuration = time.Second
	}
	return member
}

// TestOneClusterServesAfterMeeting explores every order of crashes, pauses, starts and link changes of a cluster and of
// a restore at a peer URL that its backup lacks. It covers bugs 1204, 1893 and 1990.
func TestOneClusterServesAfterMeeting(t *testing.T) {
	type state struct {
		earlier, restored meetingPhase
		isLinked          bool
	}
	peers := listPeers(6)
	for _, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
		for _, isEarlierRestored := range []bool{false, true} {
			source := createCluster(t, peers[:3], 1, isEarlierRestored, nil, formationTime)[0]
			earlier, restored := addPeer(source, Peer{PeerURLs: peers[3].PeerURLs}), createRestore(t, source, peers[3:], 2, formationTime.Add(clockOffset))[0]
			isRunning := func(phase meetingPhase) bool { return phase == phaseResumed || phase == phaseEstablished }
			// deliverMessages applies one survey of the earlier cluster, and one of its dials.
			deliverMessages := func(s state, survey Survey) state {
				if !s.isLinked || !isRunning(s.earlier) || !isRunning(s.restored) {
					return s
				}
				own, other := describeInPhase(earlier, s.earlier), describeInPhase(restored, s.restored)
				own.IsServing = !survey.IsStarting
				survey.Own, survey.Responses = own, []Identity{other}
				name := fmt.Sprintf("clock offset %v, restored source %t, %+v", clockOffset, isEarlierRestored, s)
				stopsEarlier, stopsRestored := survey.FindReplacement() != nil || own.IsOverriddenBy(other), other.IsOverriddenBy(own)
				if expected := survey.IsStarting || survey.IsResuming; stopsEarlier != expected {
					t.Fatalf("%s: the earlier cluster stops: %t, expected %t", name, stopsEarlier, expected)
				}
				if expected := s.earlier == phaseEstablished; stopsRestored != expected {
					t.Fatalf("%s: the restored cluster stops: %t, expected %t", name, stopsRestored, expected)
				}
				if stopsEarlier {
					s.earlier = phaseStopped
				}
				if stopsRestored {
					s.restored = phaseStopped
				}
				return s
			}
			visited, pending := map[state]bool{}, []state{{earlier: phaseEstablished}}
			for len(pending) > 0 {
				s := pending[0]
				if pending = pending[1:]; visited[s] {
					continue
				}
				visited[s] = true
				pending = append(pending, state{s.earlier, s.restored, !s.isLinked}, deliverMessages(s, Survey{}))
				for phase := range phaseStopped {
					if s.restored != phaseStopped {
						pending = append(pending, state{s.earlier, phase, s.isLinked})
					}
					isPossible := phase != phaseEstablished || s.earlier == phaseResumed
					if next := (state{phase, s.restored, s.isLinked}); s.earlier != phaseStopped && isPossible {
						isReturn := phase == phaseResumed
						pending = append(pending, deliverMessages(next, Survey{IsStarting: isReturn && s.earlier == phaseDown, IsResuming: isReturn && s.earlier != phaseDown}))
					}
				}
			}
			if visited[state{phaseStopped, phaseStopped, true}] || !visited[state{phaseStopped, phaseEstablished, true}] || !visited[state{phaseEstablished, phaseStopped, true}] {
				t.Errorf("the reachable states are %v, expected a stop of either cluster, and never of both", visited)
			}
		}
	}
}

func TestMemberThatReturnsToEstablishedClusterDoesNotStop(t *testing.T) {
	peers := listPeers(4)
	members := createCluster(t, peers[:3], 1, false, nil, formationTime)
	drill := describeInPhase(createRestore(t, members[0], peers[3:], 2, formationTime.Add(time.Hour))[0], phaseEstablished)
	own, peer := addPeer(members[0], peers[3]), describeInPhase(addPeer(members[1], peers[3]), phaseEstablished)
	for _, survey := range []Survey{{Own: own, IsStarting: true}, {Own: describeInPhase(own, phaseResumed), IsResuming: true}} {
		survey.Responses = []Identity{peer, drill}
		if survey.FindReplacement() != nil {
			t.Errorf("IsStarting=%t: the member stops", survey.IsStarting)
		}
	}
}

func TestWhichDialersOverrideRestoredCluster(t *testing.T) {
	peers := listPeers(9)
	source := createCluster(t, peers[:3], 1, false, nil, formationTime)[0]
	own := createRestore(t, source, peers[3:6], 2, formationTime.Add(time.Hour))[0]
	unstarted, started, later := Peer{PeerURLs: peers[3].PeerURLs}, peers[3], formationTime.Add(2*time.Hour)
	unrelated := createCluster(t, peers[6:], 3, false, nil, formationTime)[0]
	withOtherFile := func(member Identity) Identity {
		member.StateDigest++
		return member
	}
	learner := addPeer(source, started)
	learner.Position.Configuration.FindMember(learner.ID).IsLearner = true
	for name, test := range map[string]struct {
		dialer   Identity
		expected bool
	}{
		"the source lists a peer URL":               {addPeer(source, unstarted), true},
		"the source lists none":                     {source, false},
		"a learner of the source":                   {learner, false},
		"an earlier cluster had a member there":     {addPeer(unrelated, started), true},
		"an earlier cluster has a mistyped add":     {addPeer(unrelated, unstarted), false},
		"a later, empty cluster":                    {addPeer(createCluster(t, peers[6:], 3, false, nil, later)[0], started), false},
		"a later, empty cluster at the same URLs":   {createCluster(t, peers[3:6], 3, false, nil, later)[0], false},
		"a later, empty cluster with one of them":   {createCluster(t, peers[5:8], 3, false, nil, later)[1], true},
		"a drill with one of them":                  {withOtherFile(createRestore(t, own, peers[5:8], 3, later)[1]), false},
		"a drill with a late clock":                 {addPeer(createRestore(t, own, peers[6:], 3, formationTime)[0], started), false},
		"a drill at the URLs of the source":         {addPeer(createRestore(t, own, peers[:3], 3, later)[0], started), false},
		"a drill of the file with the same URLs":    {createRestore(t, source, peers[3:6], 3, later)[1], false},
		"a restore of the file with one common URL": {createRestore(t, source, peers[5:8], 3, later)[1], true},
	} {
		if isOverridden := own.IsOverriddenBy(describeInPhase(test.dialer, phaseEstablished)); isOverridden != test.expected {
			t.Errorf("%s: the restored cluster stops: %t, expected %t", name, isOverridden, test.expected)
		}
	}
}

func TestRestoredClusterStopsOnlyIfItsSourceCannotFindIt(t *testing.T) {
	peers := listPeers(5)
	source := createCluster(t, peers[:3], 1, false, nil, formationTime)
	restored := createRestore(t, source[0], peers[2:], 2, formationTime.Add(time.Hour))
	relaying := restored[2]
	relaying.ConnectedPeers = []ReplacedMember{{ID: restored[0].ID}}
	for name, test := range map[string]struct {
		own, other Identity
		expected   bool
	}{
		"no member runs at the common URL":  {restored[1].MergePeerResponses(restored[2:]), source[0], true},
		"this member is at it":              {restored[0], source[0], false},
		"a peer at it has responded":        {restored[1].MergePeerResponses(restored[:1]), source[0], false},
		"a peer has a session with it":      {restored[1].MergePeerResponses([]Identity{relaying}), source[0], false},
		"only the old member at it answers": {restored[1], source[2], false},
	} {
		if isOverridden := test.own.IsOverriddenBy(describeInPhase(test.other, phaseEstablished)); isOverridden != test.expected {
			t.Errorf("%s: the restored cluster stops: %t, expected %t", name, isOverridden, test.expected)
		}
	}
}

func TestOnlyReturningClusterOfRelease050IsReplacedByID(t *testing.T) {
	peers := listPeers(4)
	source := createCluster(t, peers[:3], 1, false, nil, formationTime)[0]
	own, dialer := createRestore(t, source, peers[3:], 2, formationTime.Add(time.Hour))[0], addPeer(source, peers[3])
	own.IsServing, own.ServingDuration, dialer.IsServing, dialer.LacksReturnSurvey = true, 24*time.Hour, true, true
	for duration, isReturning := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		dialer.ServingDuration = duration
		if own.MustReplaceByID(dialer) != isReturning || own.IsOverriddenBy(dialer) == isReturning {
			t.Errorf("ServingDuration=%v: MustReplaceByID is %t and IsOverriddenBy %t", duration, own.MustReplaceByID(dialer), own.IsOverriddenBy(dialer))
		}
	}
}

func TestCompatibleDescriptionKeepsClusterVersion(t *testing.T) {
	own := createCluster(t, listPeers(3), 1, false, nil, formationTime)[0]
	own.Position.Configuration.Version = version.MaxCluster
	decoded, err := DecodeDescription(AppendCompatibleDescription(nil, own))
	if err != nil || !bytes.Equal(AppendDescription(nil, decoded), AppendDescription(nil, own)) {
		t.Errorf("the decoded description is %+v, %v; expected %+v", decoded, err, own)
	}
}

// The second restore is from another file, and runs on a machine without a host record, whose clock is an hour behind.
func TestRestoreOfAnotherFileWithALateClockStopsOneCluster(t *testing.T) {
	peers := listPeers(3)
	original := createCluster(t, peers, 1, false, nil, formationTime)[0]
	first := describeInPhase(createRestore(t, original, peers, 2, formationTime.Add(2*time.Hour))[1], phaseEstablished)
	second := describeInPhase(createRestore(t, original, peers[:1], 3, formationTime.Add(time.Hour))[0], phaseEstablished)
	second.StateDigest++
	if !second.IsOverriddenBy(first) && (Survey{Own: first, Responses: []Identity{second}}).FindReplacement() == nil {
		t.Error("both clusters keep serving")
	}
}

// This is a test of bug 2560. The new cluster has the token, and so the member ID, of the source's member at its peer URL.
func TestNewClusterOnARetiredMachineDoesNotStopRestoredCluster(t *testing.T) {
	peers := listPeers(6)
	source := createCluster(t, peers[:3], 1, false, nil, formationTime)[0]
	for name, restoredPeers := range map[string][]Peer{"at the URLs of the source": peers[:3], "at other URLs": peers[3:]} {
		own := createRestore(t, source, restoredPeers, 2, formationTime.Add(time.Hour))[1]
		remaining := slices.DeleteFunc(slices.Clone(own.Position.Configuration.Members), func(member raft.Member) bool { return haveCommonURL(member.PeerURLs, peers[0].PeerURLs) })
		own.Position.Configuration = raft.NewConfiguration(remaining)
		unrelated := createCluster(t, peers[:1], 3, false, nil, formationTime.Add(2*time.Hour))[0]
		for _, added := range []Peer{restoredPeers[2], {PeerURLs: restoredPeers[2].PeerURLs}} {
			if own.IsOverriddenBy(describeInPhase(addPeer(unrelated, added), phaseEstablished)) {
				t.Errorf("the cluster that was restored %s stops after the other has added %v", name, added)
			}
		}
	}
}

package formation

import (
	"testing"
	"time"
)

func TestOnlyItsSenderWithdrawsProvisionalReport(t *testing.T) {
	const timeout = 5 * time.Second
	members := createCluster(t, listPeers(3), 1, false, nil, formationTime)
	voter, otherVoter, learner := members[:1], members[1:2], members[2:]
	learner[0].Position.Configuration.FindMember(learner[0].ID).IsLearner = true
	// serving reports first. One second later, laterRunning answers, and of it laterServing reports.
	for name, test := range map[string]struct {
		serving, laterRunning, laterServing []Identity
		hasAwaitedMember, hasPausedPeer     bool
		stopsAtOnce, stopsAtTimeout         bool
	}{
		"voter":                        {serving: voter, stopsAtOnce: true},
		"learner and voter":            {serving: []Identity{learner[0], voter[0]}, stopsAtOnce: true},
		"learner keeps serving":        {serving: learner, laterRunning: learner, laterServing: learner, stopsAtTimeout: true},
		"learner becomes unreachable":  {serving: learner, stopsAtTimeout: true},
		"learner withdraws":            {serving: learner, laterRunning: learner},
		"learner withdraws in a pause": {serving: learner, laterRunning: learner, hasPausedPeer: true, stopsAtTimeout: true},
		"resumed voter withdraws":      {serving: voter, laterRunning: voter, hasAwaitedMember: true},
		"another voter lacks a leader": {serving: voter, laterRunning: otherVoter, hasAwaitedMember: true, stopsAtTimeout: true},
	} {
		reports := ServingReports{Timeout: timeout, HasAwaitedMember: test.hasAwaitedMember}
		reports.Update(test.serving, test.serving, false, formationTime)
		if sender, isFinal := reports.FindSender(formationTime); sender == nil || isFinal != test.stopsAtOnce {
			t.Errorf("%s: waits: %t, stops at once: %t, expected true and %t", name, sender != nil, isFinal, test.stopsAtOnce)
		}
		if test.stopsAtOnce {
			continue
		}
		reports.Update(test.laterRunning, test.laterServing, test.hasPausedPeer, formationTime.Add(time.Second))
		if sender, isFinal := reports.FindSender(formationTime.Add(timeout)); (sender != nil) != test.stopsAtTimeout || isFinal != test.stopsAtTimeout {
			t.Errorf("%s: has a report: %t, stops at the timeout: %t, expected %t", name, sender != nil, isFinal, test.stopsAtTimeout)
		}
	}
}

func TestFinalReportAppliesOnlyToInitialMembersOfSameRestore(t *testing.T) {
	const stateDigest = 5
	own, report := createIdentity(t, listPeers(3), 0, 1, stateDigest), ServingPredecessor{ClusterID: 7, MemberName: "m9"}
	for name, test := range map[string]struct {
		sender         Identity
		sent, expected ServingPredecessor
	}{
		"initial member":    {createIdentity(t, listPeers(3), 1, 2, stateDigest), report, report},
		"no report":         {sender: createIdentity(t, listPeers(3), 1, 2, stateDigest)},
		"different backup":  {sender: createIdentity(t, listPeers(3), 1, 2, stateDigest+1), sent: report},
		"no initial member": {sender: createIdentity(t, listPeers(4), 3, 2, stateDigest), sent: report},
	} {
		sender := test.sender
		sender.StopsIfReplaced, sender.FirstConfiguration = true, sender.Position.Configuration
		if test.sent == report {
			sender = sender.AddServingPredecessor(report, []Identity{own})
		}
		response, err := DecodeDescription(AppendDescription(nil, sender))
		// Bug 1710.
		if _, isFound := createIdentity(t, listPeers(3), 0, own.Nonce+2, stateDigest).AdoptServingPredecessor([]Identity{response}); isFound {
			t.Errorf("%s: a directory that was restored again adopts the report", name)
		}
		reporting, isFound := own.AdoptServingPredecessor([]Identity{response})
		if actual := reporting.ServingPredecessor; err != nil || actual != test.expected || isFound != (test.expected == report) {
			t.Errorf("%s: report=%+v, isFound=%t, err=%v; expected %+v", name, actual, isFound, err, test.expected)
		}
	}
}

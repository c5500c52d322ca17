package main

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
)

func TestOnlyRunningVoterOfEarlierReleasePreventsRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		ownRelease, peerRelease, peerRole string
		logEndIndex                       uint64
		isPeerHeard, expectsError         bool
	}{
		"0.2.0":                {expectsError: true},
		"0.3.0":                {ownRelease: "0.3.0-dev", expectsError: true},
		"renamed 0.3.0":        {ownRelease: "custom", expectsError: true},
		"later release":        {ownRelease: "0.5.0", logEndIndex: 20},
		"running 0.2.0 peer":   {ownRelease: version.Release, peerRelease: "0.2.0", isPeerHeard: true, expectsError: true},
		"stopped 0.2.0 peer":   {ownRelease: version.Release, peerRelease: "0.2.0"},
		"0.2.0 learner":        {ownRelease: version.Release, peerRelease: "0.2.0", peerRole: "learner", isPeerHeard: true},
		"only of this release": {ownRelease: version.Release, peerRelease: version.Release, isPeerHeard: true},
	} {
		peer := member.MemberStatus{ID: 2, Release: test.peerRelease, Role: test.peerRole}
		peer.Health.IsHeard = test.isPeerHeard
		status := member.Status{ID: 1, Release: test.ownRelease, DurableIndex: 20, LogEnd: raft.LogEnd{Index: test.logEndIndex}, Members: []member.MemberStatus{{ID: 1}, peer}}
		if err := checkVoterReleases([]endpointStatus{{}, {Status: &status}}); errors.Is(err, errEarlierRelease) != test.expectsError {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

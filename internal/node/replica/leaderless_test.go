package replica

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/health"
)

func TestLeaderIsExcludedOnlyWithoutASilentQuorum(t *testing.T) {
	heard, silent := health.MemberStatus{IsHeard: true}, health.MemberStatus{Report: health.Report{LeaderID: 1}}
	follower := health.MemberStatus{IsHeard: true, Report: health.Report{LeaderID: 1}}
	learner := health.MemberStatus{IsHeard: true, Member: health.Member{IsLearner: true}}
	for name, test := range map[string]struct {
		members  []health.MemberStatus
		expected bool
	}{
		"one of three":          {[]health.MemberStatus{heard, silent, silent}, false},
		"two of three":          {[]health.MemberStatus{heard, heard, silent}, true},
		"two of four":           {[]health.MemberStatus{heard, heard, silent, silent}, true},
		"two of five":           {[]health.MemberStatus{heard, heard, silent, silent, silent}, false},
		"a peer with a leader":  {[]health.MemberStatus{heard, heard, follower}, false},
		"a learner is no voter": {[]health.MemberStatus{heard, learner, silent, silent}, false},
	} {
		if actual := isLeaderExcluded(test.members); actual != test.expected {
			t.Errorf("%s: isLeaderExcluded returned %v, expected %v", name, actual, test.expected)
		}
	}
}

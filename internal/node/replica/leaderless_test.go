package replica

import (
	"testing"

	"steadykv.example/steadykv/internal/consensus/health"
)

func TestLeaderIsExcludedOnlyWithoutAnUnresponsiveQuorum(t *testing.T) {
	reachable, unresponsive := health.MemberStatus{IsReachable: true}, health.MemberStatus{Report: health.Report{LeaderID: 1}}
	follower := health.MemberStatus{IsReachable: true, Report: health.Report{LeaderID: 1}}
	learner := health.MemberStatus{IsReachable: true, Member: health.Member{IsLearner: true}}
	for name, test := range map[string]struct {
		members  []health.MemberStatus
		expected bool
	}{
		"one of three":          {[]health.MemberStatus{reachable, unresponsive, unresponsive}, false},
		"two of three":          {[]health.MemberStatus{reachable, reachable, unresponsive}, true},
		"two of four":           {[]health.MemberStatus{reachable, reachable, unresponsive, unresponsive}, true},
		"two of five":           {[]health.MemberStatus{reachable, reachable, unresponsive, unresponsive, unresponsive}, false},
		"a peer with a leader":  {[]health.MemberStatus{reachable, reachable, follower}, false},
		"a learner is no voter": {[]health.MemberStatus{reachable, learner, unresponsive, unresponsive}, false},
	} {
		if actual := isLeaderExcluded(test.members); actual != test.expected {
			t.Errorf("%s: isLeaderExcluded returned %v, expected %v", name, actual, test.expected)
		}
	}
}

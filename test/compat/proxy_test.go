package compat

import (
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// TestThroughProxy repeats tests with a proxy in place of each steadykv member that they call.
func TestThroughProxy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(*testing.T){
		"RandomSequences":         TestRandomSequencesMatchEtcd,
		"Limits":                  TestLimitsMatchEtcd,
		"MalformedMessages":       TestMalformedMessagesMatchEtcd,
		"LockService":             TestLockService,
		"ElectionService":         TestElectionService,
		"LockAndElectionOverJSON": TestLockAndElectionOverJSON,
		"LockPermission":          TestLockNeedsPermissionForItsKeys,
		"QuotaAlarm":              TestWritesResumeAfterQuotaAlarmIsDisarmed,
		"DeleteAtCompactRevision": TestDeleteAtCompactRevisionArrivesWithPreviousValue,
		"SlowWatches":             TestCompactionPastSlowWatchesLeavesNoGap,
		"SlowWatchesDuringTrim":   TestTrimDuringSlowWatchesLeavesNoGap,
		"ProgressOrder":           TestProgressIsOrderedWithEventsUnderWrites,
		"IdleWatch":               TestIdleWatchFromOldRevisionGetsProgress,
	} {
		t.Run(name, test)
	}
}

func usesProxy(t *testing.T) bool { return strings.HasPrefix(t.Name(), "TestThroughProxy/") }

// selectServers returns members, or a new proxy within TestThroughProxy.
func selectServers(t *testing.T, cluster *harness.Cluster, members ...*harness.Member) []*harness.Member {
	if usesProxy(t) {
		return []*harness.Member{cluster.StartProxy()}
	}
	return members
}

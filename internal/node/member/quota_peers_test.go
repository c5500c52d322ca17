package member

import (
	"testing"
	"time"
)

func TestUnresponsiveVoterCountsAsFullOnlyAfterARestartWouldHaveEnded(t *testing.T) {
	var peer quotaPeer
	now := time.Hour
	failCalls := func(duration time.Duration) quotaLevel {
		for end := now + duration; now < end; now += quotaCallTimeout {
			peer.recordCall(now, now+quotaCallTimeout, nil)
		}
		return peer.getLevel(now, 0)
	}
	requireLevel := func(situation string, level, expected quotaLevel) {
		t.Helper()
		if level != expected {
			t.Errorf("%s: level=%d, expected %d", situation, level, expected)
		}
	}
	requireLevel("a restart", failCalls(maxQuotaInactivity*3/4), levelNormal)
	now += time.Hour
	requireLevel("another restart, without a call between them", failCalls(maxQuotaInactivity*3/4), levelNormal)
	requireLevel("a long silence", failCalls(maxQuotaInactivity/2), levelFull)
	peer.recordCall(now, now, &quotaResponse{level: levelNear})
	requireLevel("an answer", peer.getLevel(now, 0), levelNear)
	peer.recordCall(now, now, &quotaResponse{level: levelFull})
	requireLevel("a silence after the answer levelFull", failCalls(2*quotaCallTimeout), levelFull)
}

func TestCallThatOutlastsAPauseOfThisMemberIsNoSilenceOfItsPeer(t *testing.T) {
	var peer quotaPeer
	now := time.Hour + 2*maxQuotaInactivity
	peer.recordCall(time.Hour, now, nil)
	if level := peer.getLevel(now, 0); level != levelNormal {
		t.Errorf("level=%d after one failed call, expected %d", level, levelNormal)
	}
}

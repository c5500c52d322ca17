package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

// The follower has had no probe from the leader, whose clock has another origin.
func TestRelayedClockYieldsDeadlineWhileItIsRecent(t *testing.T) {
	r := newFollower(t, discardNetwork{})
	r.now, r.status.Leader, r.peers.Version = time.Second, 2, version.Cluster3
	frame := r.outbox.newResponseFrame(queryResponse{id: clockResponseID, index: 7, responses: []Response{{Remaining: time.Hour}}})
	if err := r.dispatcher.receive(2, frame, frameConfiguration); err != nil {
		t.Fatal(err)
	}
	localDeadline := r.now + DefaultRequestTimeout
	for _, expected := range []PeerDeadline{{Incarnation: 7, Time: time.Hour + DefaultRequestTimeout - DefaultRequestTimeout/maxDriftDivisor}, {}} {
		r.now += DefaultRequestTimeout / 2
		r.clocks.update()
		if actual := r.clocks.convertToLeaderClock(localDeadline); actual != expected {
			t.Errorf("now=%v: deadline=%+v, expected %+v", r.now, actual, expected)
		}
	}
}

func TestConvertedDeadlineIsNotLateOnASlowerClock(t *testing.T) {
	sample := clockSample{incarnation: 7, sentAt: time.Hour, receivedAt: time.Second}
	for _, interval := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		peerTimeAtDeadline := sample.sentAt + interval*99/100
		if actual := sample.convertDeadline(sample.receivedAt + interval).Time; actual > peerTimeAtDeadline {
			t.Errorf("interval=%v: deadline=%v, expected at most %v", interval, actual, peerTimeAtDeadline)
		}
	}
}

func TestRunningPeerIsRecordedOnceASecond(t *testing.T) {
	r, recordCount := newFollower(t, discardNetwork{}), 0
	r.clocks.config.RecordPeerIncarnation = func(uint64) { recordCount++ }
	for sentAt := time.Duration(0); sentAt < 3*time.Second; sentAt += 10 * time.Millisecond {
		r.clocks.recordSample(2, 7, sentAt)
	}
	if recordCount != 3 {
		t.Errorf("the incarnation was recorded %d times in 3 s, expected 3", recordCount)
	}
}

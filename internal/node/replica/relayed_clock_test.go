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
	frame := r.newAnswerFrame(queryResponse{id: clockAnswerID, index: 7, answers: []Answer{{Remaining: time.Hour}}})
	if err := r.receive(2, frame, frameConfiguration); err != nil {
		t.Fatal(err)
	}
	localDeadline := r.now + defaultRequestTimeout
	for _, expected := range []leaderDeadline{{incarnation: 7, time: time.Hour + defaultRequestTimeout}, {}} {
		r.now += defaultRequestTimeout / 2
		if actual := r.convertToLeaderClock(localDeadline); actual != expected {
			t.Errorf("now=%v: deadline=%+v, expected %+v", r.now, actual, expected)
		}
	}
}

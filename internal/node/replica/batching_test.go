package replica

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/kv/state"
)

const testBatchDelay = time.Millisecond

// batchingMember records the last argument of Config.ScheduleStep.
type batchingMember struct {
	*changeMember
	scheduledAt time.Duration
}

// newBatchingCluster returns a leader and a follower that have both begun a batch delay. No disk syncs by itself.
func newBatchingCluster(t *testing.T) (leader, follower *batchingMember) {
	c := newChangeCluster(t, 3)
	leader, follower = &batchingMember{changeMember: c.members[0]}, &batchingMember{changeMember: c.members[1]}
	for _, m := range []*batchingMember{leader, follower} {
		m.takeStep()
		m.config.MaxBatchDelay, m.batching.commitLatency = testBatchDelay, time.Second
		m.inbox.timer.schedule = func(deadline time.Duration) { m.scheduledAt = deadline }
		m.proposeCommand()
		m.takeStep()
	}
	return leader, follower
}

func (m *batchingMember) proposeCommand() {
	m.Propose(state.NewCompactCommand(1), func(state.Result, error) {})
}

func (m *batchingMember) takeStep() {
	for len(m.StepNeeded()) > 0 {
		<-m.StepNeeded()
	}
	m.Step(m.cluster.now)
}

func (m *batchingMember) finishSync() {
	m.ReportSynced(m.writeID)
	m.takeStep()
}

func TestBatchTimerRunsOnlyWhileARequestWaits(t *testing.T) {
	_, follower := newBatchingCluster(t)
	if follower.scheduledAt != 0 {
		t.Errorf("scheduledAt=%v without a waiting request, expected 0", follower.scheduledAt)
	}
	follower.proposeCommand()
	deadline := follower.cluster.now + testBatchDelay
	if signalCount := len(follower.StepNeeded()); signalCount != 0 || follower.scheduledAt != deadline {
		t.Errorf("signalCount=%d and scheduledAt=%v, expected 0 and %v", signalCount, follower.scheduledAt, deadline)
	}
	for elapsed, expected := range []int{1, 2} {
		follower.cluster.now += time.Duration(elapsed) * testBatchDelay
		follower.takeStep()
		if len(follower.proposals.sent) != expected {
			t.Errorf("%d batches are sent after %d delays, expected %d", len(follower.proposals.sent), elapsed, expected)
		}
	}
}

func TestAcknowledgementsAndCommitsTakeWaitingRequestsAlong(t *testing.T) {
	leader, follower := newBatchingCluster(t)
	firstIndex := leader.status.LastIndex
	follower.proposeCommand()
	follower.finishSync()
	if count := len(follower.proposals.sent); count != 2 || follower.scheduledAt != 0 {
		t.Errorf("%d batches are sent and scheduledAt=%v after a sync, expected 2 and 0", count, follower.scheduledAt)
	}
	leader.takeStep()
	if leader.status.LastIndex != firstIndex || leader.scheduledAt == 0 {
		t.Errorf("LastIndex=%d and scheduledAt=%v before the commit, expected %d and a deadline", leader.status.LastIndex, leader.scheduledAt, firstIndex)
	}
	leader.finishSync()
	follower.takeStep()
	if status := follower.status; status.CommitIndex != firstIndex || status.LastIndex != firstIndex+2 {
		t.Errorf("the follower has CommitIndex=%d and LastIndex=%d, expected %d and %d", status.CommitIndex, status.LastIndex, firstIndex, firstIndex+2)
	}
}

func TestReadCompletesByTimersWhileNoDiskSyncs(t *testing.T) {
	leader, follower := newBatchingCluster(t)
	c, hasResponse := leader.cluster, false
	follower.Read(func(_ Response, err error) { hasResponse = err == nil })
	for deadline := c.now + 5*testBatchDelay; c.now < deadline; c.now += testBatchDelay / 10 {
		for _, m := range []*batchingMember{leader, follower} {
			if len(m.StepNeeded()) > 0 || m.scheduledAt == c.now {
				m.takeStep()
			}
		}
	}
	if !hasResponse {
		t.Errorf("the read has no answer after %v", 5*testBatchDelay)
	}
}

func TestBurstIsSentAsOneBatchAtItsEnd(t *testing.T) {
	leader, follower := newBatchingCluster(t)
	c := follower.cluster
	c.now += 2 * testBatchDelay // The delay has passed, so the first request would leave alone.
	follower.MoveBatchDeadline(c.now + testBatchDelay)
	for range 2 {
		follower.proposeCommand()
		follower.takeStep()
	}
	if len(follower.proposals.sent) != 1 || follower.scheduledAt != c.now+testBatchDelay {
		t.Fatalf("%d batches are sent and scheduledAt=%v during a burst, expected 1 and %v", len(follower.proposals.sent), follower.scheduledAt, c.now+testBatchDelay)
	}
	c.now += testBatchDelay / 10
	follower.MoveBatchDeadline(c.now)
	if follower.scheduledAt != c.now {
		t.Errorf("scheduledAt=%v after the burst, expected %v", follower.scheduledAt, c.now)
	}
	follower.takeStep()
	if sent := follower.proposals.sent; len(sent) != 2 || len(sent[1].requests) != 2 {
		t.Errorf("%d batches are sent after the burst, expected a second one with 2 requests", len(sent))
	}
	leader.MoveBatchDeadline(c.now + time.Hour)
	leader.proposeCommand()
	if leader.scheduledAt > c.now {
		t.Errorf("the leader has scheduledAt=%v, expected its own deadline before %v", leader.scheduledAt, c.now)
	}
}

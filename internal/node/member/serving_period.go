package member

import (
	"context"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
)

// maxServingGap is the longest pause or election that does not end a servingPeriod. A restored
// member waits as long for the response of a paused peer, so a cluster that it found paused never counts as having served.
const maxServingGap = discoveryTimeout

// servingPeriod measures formation.Identity.ServingDuration.
type servingPeriod struct {
	mutex      sync.Mutex
	start, end time.Time
}

// recordServing extends the period to now, or begins a new one.
func (p *servingPeriod) recordServing(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.end) > maxServingGap {
		p.start = now
	}
	if now.After(p.end) {
		p.end = now
	}
}

// extendStart includes the period of a peer, which began at start and overlaps this one.
func (p *servingPeriod) extendStart(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if start.Before(p.start) {
		p.start = start
	}
}

func (p *servingPeriod) getDuration(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.end) > maxServingGap {
		return 0
	}
	return now.Sub(p.start)
}

func (n *node) measureServingPeriod(ctx context.Context) error {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, housekeepingInterval) {
		if !n.isServing(n.replica.GetRaftStatus()) {
			continue
		}
		now := time.Now()
		if n.guard.serving.getDuration(now) == 0 {
			// A restored cluster stops once this member reports a period, so the survey must come first.
			responses, sourceResponses := n.inheritServingPeriod(ctx)
			if err := n.checkSurvey(ctx, formation.Survey{Responses: responses, IsResuming: true}); err != nil {
				return err
			}
			if err := (overrideGuard{n}).checkRivals(append(responses, sourceResponses...)); err != nil {
				return err
			}
		}
		n.guard.serving.recordServing(now)
	}
	return nil
}

// inheritServingPeriod makes the period that of the cluster, so that a rolling restart does not end it. It returns the responses of the peers and of possible rivals.
func (n *node) inheritServingPeriod(ctx context.Context) (responses, sourceResponses []formation.Identity) {
	// An unreachable peer must not cause a gap in this member's own period.
	ctx, cancel := context.WithTimeout(ctx, maxServingGap/2)
	defer cancel()
	var sourceQuery sync.WaitGroup
	if n.member.describeSelf().MayHaveRival() {
		sourceQuery.Go(func() { sourceResponses, _ = n.querier.queryPeers(ctx, overrideGuard{n}.listSourcePeers()) })
	}
	responses, _ = splitResults(n.querier.queryEach(ctx, n.config.listOthers(n.member.describeSelf().ListPeers()), func(response formation.Identity) bool {
		if response.ClusterID == n.identity.ClusterID && response.ServingDuration > 0 {
			n.guard.serving.recordServing(time.Now())
			n.guard.serving.extendStart(time.Now().Add(-response.ServingDuration))
		}
		return false
	}))
	sourceQuery.Wait()
	return responses, sourceResponses
}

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

// servingPeriod measures formation.Identity.ServingDuration and EarlierServingPeriods.
type servingPeriod struct {
	mutex      sync.Mutex
	start, end time.Time
	// earlier is relative to start.
	earlier formation.ServingPeriods
}

// recordServing reports whether a new period has begun.
func (p *servingPeriod) recordServing(now time.Time) (isNew bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isNew = now.Sub(p.end) > maxServingGap
	if isNew {
		p.earlier, p.start = p.listEarlierPeriodsLocked(now), now
	}
	p.end = now
	return isNew
}

// extendStart includes the period of a peer, which began at start and overlaps this one.
func (p *servingPeriod) extendStart(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if start.Before(p.start) {
		p.earlier, p.start = p.earlier.AddOffset(p.start.Sub(start)), start
	}
}

// addEarlierPeriods takes periods that are relative to describedAt. It must follow recordServing.
func (p *servingPeriod) addEarlierPeriods(periods formation.ServingPeriods, describedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.earlier = p.earlier.Merge(periods.AddOffset(describedAt.Sub(p.start)))
}

// listEarlierPeriods returns the ended periods relative to now.
func (p *servingPeriod) listEarlierPeriods(now time.Time) formation.ServingPeriods {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.listEarlierPeriodsLocked(now)
}

func (p *servingPeriod) listEarlierPeriodsLocked(now time.Time) formation.ServingPeriods {
	periods := p.earlier
	if !p.end.IsZero() && now.Sub(p.end) > maxServingGap {
		periods = periods.Merge(formation.ServingPeriods{{End: p.end.Sub(p.start)}})
	}
	return periods.AddOffset(p.start.Sub(now))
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
		isNew := n.guard.serving.recordServing(time.Now())
		if isNew {
			n.inheritServingPeriod(ctx)
		}
	}
	return nil
}

// inheritServingPeriod makes the period that of the cluster, so that a rolling restart does not end it.
func (n *node) inheritServingPeriod(ctx context.Context) {
	// An unreachable peer must not cause a gap in this member's own period.
	ctx, cancel := context.WithTimeout(ctx, maxServingGap/2)
	defer cancel()
	own := *n.member.describeSelf()
	results := n.querier.queryEach(ctx, n.config.listOthers(own.ListPeers()), func(response formation.Identity) bool {
		if response.ClusterID == n.identity.ClusterID {
			n.guard.serving.extendStart(response.DescribedAt.Add(-response.ServingDuration))
			n.guard.serving.addEarlierPeriods(response.EarlierServingPeriods, response.DescribedAt)
		}
		return false
	})
	// The survey at the start ends at the first serving peer, and may have reached none.
	responses, _ := splitResults(results)
	n.lineage.inheritAdoptionTime(own, responses)
}

package scenario

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// resetInterval lets the members' probes replace the state from before the previous reset.
	resetInterval = 200 * time.Millisecond
	// revisionPollInterval is long, because reading the metrics costs the members CPU time.
	revisionPollInterval = 100 * time.Millisecond
)

// NeedsReset reports whether the cluster and the clients must be reset before the last of
// scenarios, which run in order. A healthy one needs no reset, so that it shows the recovery.
func NeedsReset(scenarios []Scenario) bool {
	hasFault := func(s Scenario) bool { return s.Name != HealthyScenario }
	last := len(scenarios) - 1
	if scenarios[last].IsPassive || last > 0 && scenarios[last-1].IsPassive {
		return true
	}
	return hasFault(scenarios[last]) && slices.ContainsFunc(scenarios[:last], hasFault)
}

// Reset prepares for next: it ends the drains and hold-downs that earlier faults have caused, and
// calls restoreStreams when every member is ready. The request repeats until then, because the return
// of the clients can cause another drain. A server that lacks the request is only waited for.
func (s *Session) Reset(ctx context.Context, next Scenario, restoreStreams func(context.Context) error) error {
	path := "/debug/reset-routing"
	if next.IsPassive {
		path += "?disable"
	}
	resetRouting := func() {
		_, err := s.callMonitoringURLs(ctx, http.MethodPost, path)
		s.isPassive = next.IsPassive && err == nil
	}
	resetRouting()
	defer resetRouting()
	defer load.CallPeriodically(resetInterval, resetRouting)()
	if err := s.waitUntilReady(ctx); err != nil {
		return err
	}
	if err := restoreStreams(ctx); err != nil {
		return err
	}
	return wait.Sleep(ctx, resetInterval)
}

func (s *Session) probeReadiness(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := s.callURL(ctx, http.MethodGet, endpoint+"/readyz")
	return err
}

// waitUntilReady waits until every member passes /readyz, which includes a linearizable read.
func (s *Session) waitUntilReady(ctx context.Context) error {
	for _, endpoint := range s.getMonitoringURLs() {
		var probeErr error
		if err := wait.Until(ctx, recoveryTimeout, endpoint+" is ready", func() bool {
			probeErr = s.probeReadiness(ctx, endpoint)
			return probeErr == nil
		}); err != nil {
			return errors.Join(err, probeErr)
		}
	}
	return nil
}

// waitUntilCaughtUp waits until every member has the highest revision that any has now.
// Unlike waitUntilReady, it does not wait for the end of a drain.
func (s *Session) waitUntilCaughtUp(ctx context.Context) error {
	getRevision := func(metrics string) float64 { return load.ParseMetric(metrics, "etcd_debugging_mvcc_current_revision") }
	revision := GetWorst(s.readMetrics(ctx), getRevision)
	return wait.Until(ctx, recoveryTimeout, "every member has caught up", func() bool {
		_ = wait.Sleep(ctx, revisionPollInterval) // Until checks ctx.
		return !slices.ContainsFunc(s.readMetrics(ctx), func(metrics string) bool { return getRevision(metrics) < revision })
	})
}

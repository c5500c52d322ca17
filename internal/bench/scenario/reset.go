package scenario

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"steadykv/internal/bench/load"
	"steadykv/internal/wait"
)

// probeExchangeDelay lets the members' probes replace the state from before a reset.
const probeExchangeDelay = 100 * time.Millisecond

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

// Reset prepares for next: it ends the drains and hold-downs that earlier faults have caused, calls
// restoreStreams when every member is ready, and then discards the reactions to that too.
// A server that lacks the reset request is only waited for.
func (s *Session) Reset(ctx context.Context, next Scenario, restoreStreams func(context.Context) error) error {
	if err := s.resetRouting(ctx, next); err != nil {
		return err
	}
	if err := restoreStreams(ctx); err != nil {
		return err
	}
	return s.resetRouting(ctx, next)
}

func (s *Session) resetRouting(ctx context.Context, next Scenario) error {
	path := "/debug/reset-routing"
	if next.IsPassive {
		path += "?disable"
	}
	for range 2 {
		_, err := s.callMonitoringURLs(ctx, http.MethodPost, path)
		s.isPassive = next.IsPassive && err == nil
		if err := wait.Sleep(ctx, probeExchangeDelay); err != nil {
			return err
		}
	}
	return s.waitUntilReady(ctx)
}

func (s *Session) probeReadiness(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := s.callURL(ctx, http.MethodGet, endpoint+"/readyz")
	return err
}

// waitUntilReady waits until every member passes /readyz, which includes a linearizable read.
func (s *Session) waitUntilReady(ctx context.Context) error {
	for _, endpoint := range s.getEndpoints() {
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
		_ = wait.Sleep(ctx, probeExchangeDelay) // Reading the metrics costs the members CPU time.
		return !slices.ContainsFunc(s.readMetrics(ctx), func(metrics string) bool { return getRevision(metrics) < revision })
	})
}

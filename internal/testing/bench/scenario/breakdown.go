package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/testing/bench/breakdown"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// runWithBreakdown is RunFaultPhase while the members record their timelines. It sets Run.Breakdown.
func (s *Session) runWithBreakdown(ctx context.Context, f FaultPhase) (Run, error) {
	for _, endpoint := range s.getEndpoints() {
		if _, err := s.callURL(ctx, http.MethodPost, endpoint+timeline.Path); err != nil {
			return Run{Server: s.target.Label, Fault: f.Scenario.Name, Role: f.Role}, fmt.Errorf("start a timeline (this needs steadykv with --enable-pprof): %w", err)
		}
	}
	f.Phase.IsSampled = true
	run, err := s.RunFaultPhase(ctx, f)
	if err != nil {
		return run, err
	}
	timelines := make([][]timeline.Event, len(s.getEndpoints()))
	err = load.RunParallel(ctx, len(timelines), len(timelines), func(ctx context.Context, index int) (err error) {
		timelines[index], err = s.takeTimeline(ctx, s.getEndpoints()[index])
		return err
	})
	if err == nil {
		run.Breakdown = breakdown.Format(s.Generator.GetSamples(), timelines)
	}
	return run, err
}

// takeTimeline decodes the response as it arrives, because that exceeds the limit of callURL.
func (s *Session) takeTimeline(ctx context.Context, endpoint string) (events []timeline.Event, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodDelete, endpoint+timeline.Path, nil)
	if err != nil {
		return nil, err
	}
	response, err := load.NewHTTPClient(s.target.Load.TLS).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&events); err != nil {
		return nil, fmt.Errorf("decode the timeline of %s (status %s): %w", endpoint, response.Status, err)
	}
	return events, nil
}

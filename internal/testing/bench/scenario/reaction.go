package scenario

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	drainsMetric = "steadykv_client_drains_total"
	// The fault target's metrics are read at intervals of drainPollShare times the age of the fault, which
	// bounds both the error of Reaction.DrainDelay and the fault target's work.
	drainPollShare       = 0.1
	minDrainPollInterval = 50 * time.Millisecond
)

// Reaction is what the cluster did about a fault. The counts include the cooldown.
type Reaction struct {
	// HandoffDelay and DrainDelay last from the fault's onset until the first leader change,
	// and until the first fault target's first drain. They are 0 if there was none, and the latter under a CPU quota.
	HandoffDelay latency.Milliseconds `json:"handoff_ms"`
	DrainDelay   latency.Milliseconds `json:"drain_ms"`

	FaultTargetDrains int64 `json:"victim_drains"`
	HealthyDrains     int64 `json:"healthy_member_drains"`
	RedirectedCalls   int64 `json:"redirected_calls"`
	ForwardedCalls    int64 `json:"forwarded_calls"`
	// InitialWatchStreams and FinalWatchStreams have each member's count before the fault and after the cooldown.
	InitialWatchStreams []int64 `json:"initial_watch_streams"`
	FinalWatchStreams   []int64 `json:"final_watch_streams"`
	// RequestBytes has what each member received from clients.
	RequestBytes []int64 `json:"request_bytes"`
}

// formatDelay returns "-" for a reaction that did not occur.
func formatDelay(delay latency.Milliseconds) string {
	if delay == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f", float64(delay))
}

func (r Reaction) formatSpread() string { return formatSpread(r.FinalWatchStreams) }

// formatSpread returns the least and the greatest of counts, in percent of the mean.
func formatSpread(counts []int64) string {
	var total int64
	for _, count := range counts {
		total += count
	}
	if total == 0 {
		return "-"
	}
	factor := 100 * int64(len(counts))
	return fmt.Sprintf("%d-%d%%", factor*slices.Min(counts)/total, factor*slices.Max(counts)/total)
}

// formatLoadSpread is formatSpread for the request bytes of the members other than fault targets.
func (r Reaction) formatLoadSpread(faultTargets []int) string {
	var healthy []int64
	for index, byteCount := range r.RequestBytes {
		if !slices.Contains(faultTargets, index) {
			healthy = append(healthy, byteCount)
		}
	}
	return formatSpread(healthy)
}

func (r Reaction) String() string {
	return fmt.Sprintf("handoff %s ms; drain %s ms; %d drains of victims and %d of healthy members; %d calls redirected and %d forwarded; watch streams %v, then %v",
		formatDelay(r.HandoffDelay), formatDelay(r.DrainDelay), r.FaultTargetDrains, r.HealthyDrains, r.RedirectedCalls, r.ForwardedCalls, r.InitialWatchStreams, r.FinalWatchStreams)
}

// getMonitoringURLs returns, where the members have them, URLs that faults and drains do not affect.
func (s *Session) getMonitoringURLs() []string {
	if s.testbed == nil {
		return s.getEndpoints()
	}
	return s.testbed.GetMonitoringURLs()
}

// callMonitoringURLs returns each member's response, or "" if the request failed.
func (s *Session) callMonitoringURLs(ctx context.Context, method, path string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	urls := s.getMonitoringURLs()
	responses := make([]string, len(urls))
	var requests errgroup.Group
	for i, url := range urls {
		requests.Go(func() (err error) {
			responses[i], err = s.callURL(ctx, method, url+path)
			return err
		})
	}
	return responses, requests.Wait()
}

func (s *Session) callURL(ctx context.Context, method, url string) (string, error) {
	response, err := localcluster.SendRequest(ctx, load.NewHTTPClient(s.target.Load.TLS), method, url, nil)
	if err != nil {
		return "", err
	}
	return string(response), nil
}

// readMetrics returns "" for a member that does not answer.
func (s *Session) readMetrics(ctx context.Context) []string {
	metrics, _ := s.callMonitoringURLs(ctx, http.MethodGet, "/metrics")
	return metrics
}

// getIncrease is 0 for a counter that a restart has reset, and for a member that did not answer.
func getIncrease(earlierMetrics, laterMetrics, name string) int64 {
	if earlierMetrics == "" {
		return 0
	}
	return int64(max(load.ParseMetric(laterMetrics, name)-load.ParseMetric(earlierMetrics, name), 0))
}

// measureDrainDelay returns 0 if the member has not drained when ctx ends.
func (s *Session) measureDrainDelay(ctx context.Context, memberIndex int, initialMetrics string) latency.Milliseconds {
	if !strings.Contains(initialMetrics, drainsMetric) {
		return 0
	}
	url, startTime := s.getMonitoringURLs()[memberIndex]+"/metrics", time.Now()
	for wait.Sleep(ctx, max(time.Duration(drainPollShare*float64(time.Since(startTime))), minDrainPollInterval)) == nil {
		if metrics, err := s.callURL(ctx, http.MethodGet, url); err == nil && getIncrease(initialMetrics, metrics, drainsMetric) > 0 {
			return latency.FromDuration(time.Since(startTime))
		}
	}
	return 0
}

func (r *Reaction) addMetrics(initial, final []string, faultTargets []int) {
	const streamsMetric = "etcd_debugging_mvcc_watch_stream_total"
	for i := range initial {
		if drainCount := getIncrease(initial[i], final[i], drainsMetric); slices.Contains(faultTargets, i) {
			r.FaultTargetDrains += drainCount
		} else {
			r.HealthyDrains += drainCount
		}
		r.RedirectedCalls += getIncrease(initial[i], final[i], "steadykv_client_redirected_total")
		r.ForwardedCalls += getIncrease(initial[i], final[i], "steadykv_client_forwarded_total")
		r.RequestBytes = append(r.RequestBytes, getIncrease(initial[i], final[i], "etcd_network_client_grpc_received_bytes_total"))
		r.InitialWatchStreams = append(r.InitialWatchStreams, int64(load.ParseMetric(initial[i], streamsMetric)))
		r.FinalWatchStreams = append(r.FinalWatchStreams, int64(load.ParseMetric(final[i], streamsMetric)))
	}
}

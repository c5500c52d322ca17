package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// Replicas measures what replicas cost the voters, which carry all clients: first none, then while JoinCount join at once, and then with Count.
type Replicas struct {
	Count, JoinCount int
	Timing           Timing
}

// ReplicasResult is one phase of Replicas.
type ReplicasResult struct {
	Server string `json:"server"`
	Phase  string `json:"phase"`
	// The costs are those of the phase's first leader, with its idle work. The ratios refer to the phase without replicas.
	LeaderBytesPerWrite  float64 `json:"leader_bytes_per_write"`
	LeaderMicrosPerWrite float64 `json:"leader_micros_per_write"`
	BytesRatio           float64 `json:"bytes_ratio"`
	CPURatio             float64 `json:"cpu_ratio"`
	// JoinSeconds is the time until all joining replicas were ready.
	JoinSeconds float64      `json:"join_seconds,omitzero"`
	Clients     *load.Result `json:"clients"`
}

// Run measures the three phases on one cluster, and then compares each replica's keys with the leader's.
func (r Replicas) Run(ctx context.Context, target Target, addResult func(ReplicasResult) error) error {
	return RunSession(ctx, target, func(ctx context.Context, s *Session) error {
		var baseline ReplicasResult
		measure := func(name string, joinCount int) error {
			result, err := r.measurePhase(ctx, s, name, joinCount)
			if err != nil {
				return err
			}
			if baseline.Clients == nil {
				baseline = result
			}
			result.BytesRatio, result.CPURatio = result.LeaderBytesPerWrite/baseline.LeaderBytesPerWrite, result.LeaderMicrosPerWrite/baseline.LeaderMicrosPerWrite
			return addResult(result)
		}
		if err := measure("no replica", 0); err != nil {
			return err
		}
		if err := measure(fmt.Sprintf("%d join", r.JoinCount), r.JoinCount); err != nil {
			return err
		}
		if _, err := s.testbed.StartReplicas(ctx, r.Count-r.JoinCount); err != nil {
			return err
		}
		if err := measure(fmt.Sprintf("%d replicas", r.Count), 0); err != nil {
			return err
		}
		return verifyReplicas(ctx, s)
	})
}

// measurePhase lasts only as long as the join, if there is one, so that calm seconds do not dilute its percentiles.
func (r Replicas) measurePhase(ctx context.Context, s *Session, name string, joinCount int) (ReplicasResult, error) {
	result := ReplicasResult{Server: s.target.Label, Phase: name}
	leaderIndex, err := s.Generator.GetMonitor().WaitForLeader(ctx)
	if err != nil {
		return result, err
	}
	leader, phase := s.testbed.Cluster.Members[leaderIndex], s.NewPhase(name, r.Timing)
	var start, end leaderSample
	if joinCount > 0 {
		phase.Duration = time.Second
	}
	phase.OnStart = func(ctx context.Context) (err error) {
		start, err = takeLeaderSample(ctx, leader)
		if err != nil || joinCount == 0 {
			return err
		}
		_, err = s.testbed.StartReplicas(ctx, joinCount)
		result.JoinSeconds = time.Since(start.time).Seconds()
		return err
	}
	phase.OnEnd = func(ctx context.Context) (err error) {
		end, err = takeLeaderSample(ctx, leader)
		return err
	}
	if result.Clients, err = s.Generator.RunPhase(ctx, phase); err != nil {
		return result, err
	}
	writeCount := result.Clients.CommitRate * end.time.Sub(start.time).Seconds()
	result.LeaderBytesPerWrite = (end.sentBytes - start.sentBytes) / writeCount
	result.LeaderMicrosPerWrite = float64((end.cpu - start.cpu).Microseconds()) / writeCount
	return result, nil
}

// leaderSample has a member's totals.
type leaderSample struct {
	time      time.Time
	cpu       time.Duration
	sentBytes float64
}

func takeLeaderSample(ctx context.Context, leader *localcluster.Member) (leaderSample, error) {
	sample := leaderSample{time: time.Now(), cpu: leader.GetUsage().CPU}
	metrics, err := leader.Request(ctx, http.MethodGet, "/metrics", nil)
	for line := range strings.Lines(string(metrics)) {
		if name, text, _ := strings.Cut(line, " "); strings.HasPrefix(name, "etcd_network_peer_sent_bytes_total{") {
			value, parseErr := strconv.ParseFloat(strings.TrimSpace(text), 64)
			sample.sentBytes, err = sample.sentBytes+value, errors.Join(err, parseErr)
		}
	}
	return sample, err
}

// verifyReplicas requires the first voter's hash of the keys on each replica.
func verifyReplicas(ctx context.Context, s *Session) error {
	client := s.Generator.GetClient()
	expected, err := client.HashKV(ctx, s.getEndpoints()[0], 0)
	if err != nil {
		return err
	}
	for _, replica := range s.testbed.Cluster.Replicas {
		err := wait.Until(ctx, restartTimeout, replica.Name+" has the voters' hash", func() bool {
			actual, err := client.HashKV(ctx, replica.ClientURL, expected.HashRevision)
			return err == nil && actual.Hash == expected.Hash
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// FormatReplicasTable returns one row for each phase.
func FormatReplicasTable(results []ReplicasResult) string {
	table := NewTable("Server", "Phase", "Leader bytes/write", "Ratio", "Leader µs/write", "Ratio", "Join", "Write p99 ms", "Worst second", "Failed calls", "Leader changes", "Steal")
	for _, r := range results {
		join := "-"
		if r.JoinSeconds > 0 {
			join = fmt.Sprintf("%.1f s", r.JoinSeconds)
		}
		table.AddRow(r.Server, r.Phase, fmt.Sprintf("%.0f", r.LeaderBytesPerWrite), fmt.Sprintf("%.2f", r.BytesRatio), fmt.Sprintf("%.0f", r.LeaderMicrosPerWrite),
			fmt.Sprintf("%.2f", r.CPURatio), join, r.Clients.Writes.P99, r.Clients.WorstSecondP99, r.Clients.CountFailedCalls(),
			len(r.Clients.LeaderChanges), fmt.Sprintf("%.0f%%", 100*r.Clients.StealShare))
	}
	return table.String()
}

package scenario

import (
	"context"
	"fmt"
	"math"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// rateGrowth is the factor between steps until one passes and one fails.
	rateGrowth = 1.5
	// ratePrecision ends the bisection, and confirmationBackoff follows a failed
	// confirmation.
	ratePrecision       = 1.06
	confirmationBackoff = 0.88
	minSearchRate       = 10
)

// RateSearch finds the highest write rate whose p99 stays below LatencyLimit.
type RateSearch struct {
	// Timing.Duration is the length of the phase that confirms the rate.
	Timing
	StepDuration time.Duration
	LatencyLimit time.Duration
	// MaxRate ends the search even if the server could go further.
	MaxRate float64
	// OverloadDuration, if positive, adds an overload and StepDuration of recovery.
	OverloadDuration time.Duration
	// OverloadRate is, if 0, twice the highest rate that any step served.
	OverloadRate float64
}

// RateResult is the outcome of a RateSearch.
type RateResult struct {
	Server string         `json:"server"`
	Steps  []*load.Result `json:"steps"`
	// Sustained is the confirmed phase, or nil if no rate passed.
	Sustained *load.Result    `json:"sustained"`
	Overload  *OverloadResult `json:"overload,omitempty"`
}

// Run searches on a new session of target, starting at its write rate. After an
// error the result holds the phases that finished.
func (r RateSearch) Run(ctx context.Context, target Target) (RateResult, error) {
	result := RateResult{Server: target.Label}
	err := RunSession(ctx, target, func(ctx context.Context, session *Session) error {
		runPhase := func(name string, rate float64, duration time.Duration) (*load.Result, error) {
			phase := session.NewPhase(name, Timing{r.Warmup, duration})
			phase.WriteRate = math.Round(rate)
			return session.Generator.RunPhase(ctx, phase)
		}
		rate, err := r.findRate(target.Load.WriteRate, func(rate float64, duration time.Duration) (bool, error) {
			step, err := runPhase("step", rate, duration)
			if err != nil {
				return false, err
			}
			result.Steps = append(result.Steps, step)
			session.Generator.Logf("%.0f writes/s: p99 %s ms", rate, step.Writes.P99)
			return step.Writes.P99 < latency.FromDuration(r.LatencyLimit) && step.LostLeases == 0, nil
		})
		if err != nil || rate == 0 {
			return err
		}
		result.Sustained = result.Steps[len(result.Steps)-1]
		if r.OverloadDuration <= 0 {
			return nil
		}
		result.Overload, err = r.runOverload(ctx, session, result.Steps)
		return err
	})
	return result, err
}

// findRate returns the highest rate that passed for r.Duration, or 0.
func (r RateSearch) findRate(startRate float64, testRate func(rate float64, duration time.Duration) (bool, error)) (float64, error) {
	passedRate, failedRate := 0.0, math.Inf(1)
	for rate := min(startRate, r.MaxRate); rate >= minSearchRate && passedRate < r.MaxRate && failedRate > passedRate*ratePrecision; {
		hasPassed, err := testRate(rate, r.StepDuration)
		if err != nil {
			return 0, err
		}
		if hasPassed {
			passedRate = rate
		} else {
			failedRate = rate
		}
		switch {
		case passedRate == 0:
			rate /= rateGrowth
		case math.IsInf(failedRate, 1):
			rate = min(rate*rateGrowth, r.MaxRate)
		default:
			rate = math.Sqrt(passedRate * failedRate)
		}
	}
	for rate := passedRate; rate >= minSearchRate; rate *= confirmationBackoff {
		if hasPassed, err := testRate(rate, r.Duration); err != nil || hasPassed {
			return rate, err
		}
	}
	return 0, nil
}

// FormatRateTables lists every step and overload, then the sustained rate of each run.
func FormatRateTables(results []RateResult) string {
	phases := NewTable("Phase", "Offered/s", "Committed/s", "Seconds", "p99 ms", "Worst second", "Failed", "Leader changes", "Lost leases",
		"Peak RSS", "Server cores", "Generator cores", "Schedule lag p99")
	for _, result := range results {
		for _, r := range result.Steps {
			phases.AddRow(r.Name, r.OfferedWriteRate, math.Round(r.CommitRate), r.Seconds, r.Writes.P99, r.WorstSecondP99, r.Writes.FailedCount,
				len(r.LeaderChanges), r.LostLeases, load.FormatBytes(r.PeakResidentBytes),
				fmt.Sprintf("%.1f", r.ServerCores), fmt.Sprintf("%.1f", r.GeneratorCores), r.ScheduleLag.P99)
		}
	}
	summary := NewTable("Server", "Sustained writes/s, each run")
	for _, group := range GroupBy(results, func(r RateResult) string { return r.Server }) {
		summary.AddRow(group[0].Server, FormatEach(group, func(r RateResult) string {
			if r.Sustained == nil {
				return "none"
			}
			return fmt.Sprintf("%.0f", r.Sustained.OfferedWriteRate)
		}))
	}
	return fmt.Sprintf("%s\n%s\n%s", phases, formatOverloadTable(results), summary)
}

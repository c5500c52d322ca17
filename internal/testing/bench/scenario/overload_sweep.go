package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	// A second has recovered with a p99 of up to minRecoveredP99, or recoveredP99Factor times that without an overload.
	minRecoveredP99    = latency.Milliseconds(100)
	recoveredP99Factor = 2
	maxStealPercent    = 90
)

// OverloadSweep measures the rate of commits at each offered rate, with each share of CPU steal.
type OverloadSweep struct {
	// Timing.Duration is the length of each overload.
	Timing
	RecoveryDuration time.Duration
	// Rates are reduced by each of StealPercents, as the capacity is at least.
	Rates         []float64
	StealPercents []uint
}

// SweepResult is the outcome of an OverloadSweep.
type SweepResult struct {
	Server string        `json:"server"`
	Series []SweepSeries `json:"series"`
}

// SweepSeries has the phases with one share of CPU steal.
type SweepSeries struct {
	StealPercent uint `json:"steal_percent"`
	// Baseline has no overload.
	Baseline *load.Result `json:"baseline"`
	Steps    []SweepStep  `json:"steps"`
}

// SweepStep is one overload.
type SweepStep struct {
	*OverloadResult
	// CommitRate counts the changes that were acknowledged during the overload. Unlike ServedRate, it excludes the backlog at its end.
	CommitRate float64 `json:"commit_rate"`
}

// Run measures a new session of target. After an error the result holds the phases that finished.
func (o OverloadSweep) Run(ctx context.Context, target Target) (SweepResult, error) {
	result := SweepResult{Server: target.Label}
	if slices.Max(o.StealPercents) > maxStealPercent {
		return result, fmt.Errorf("steal percentages are %v, expected at most %d", o.StealPercents, maxStealPercent)
	}
	err := RunSession(ctx, target, func(ctx context.Context, session *Session) (err error) {
		for _, percent := range o.StealPercents {
			series := SweepSeries{StealPercent: percent}
			if series.Baseline, err = session.runPhaseWithSteal(ctx, session.NewPhase("baseline", Timing{o.Warmup, o.RecoveryDuration}), percent); err != nil {
				return err
			}
			for _, rate := range o.Rates {
				step, err := o.runStep(ctx, session, rate*float64(100-percent)/100, percent)
				if err != nil {
					return err
				}
				series.Steps = append(series.Steps, step)
			}
			result.Series = append(result.Series, series)
		}
		return nil
	})
	return result, err
}

func (o OverloadSweep) runStep(ctx context.Context, session *Session, rate float64, stealPercent uint) (step SweepStep, err error) {
	secondCount := int(math.Ceil(o.Duration.Seconds()))
	duration := time.Duration(secondCount) * time.Second
	phase := session.NewPhase("overload", Timing{o.Warmup, duration + o.RecoveryDuration})
	phase.ExcessRate, phase.ExcessDuration, phase.DropLateExcess = max(rate-session.target.Load.WriteRate, 0), duration, true
	phase.OnStart = func(ctx context.Context) error {
		err := wait.Sleep(ctx, duration)
		step.CommitRate = session.Generator.GetCommitRate()
		return err
	}
	result, err := session.runPhaseWithSteal(ctx, phase, stealPercent)
	if err == nil {
		step.OverloadResult = newOverloadResult(result, secondCount, 0)
	}
	return step, err
}

// runPhaseWithSteal pauses the members from the warm-up to the end of the measurement.
func (s *Session) runPhaseWithSteal(ctx context.Context, phase load.Phase, percent uint) (*load.Result, error) {
	stealContext, cancel := context.WithCancel(ctx)
	var injector errgroup.Group
	if percent > 0 {
		injector.Go(func() error { return newStealScenario(float64(percent)/100).run(stealContext, &injection{Session: s}) })
	}
	phase.OnEnd = func(context.Context) error {
		cancel()
		return nil
	}
	result, err := s.Generator.RunPhase(ctx, phase)
	cancel()
	return result, errors.Join(err, injector.Wait())
}

// formatRecovery returns the number of seconds up to the last one that has not recovered.
func formatRecovery(seconds []latency.Summary, baselineP99 latency.Milliseconds) string {
	for index, second := range slices.Backward(seconds) {
		if second.FailedCount == 0 && second.P99 <= max(minRecoveredP99, recoveredP99Factor*baselineP99) {
			continue
		}
		if index == len(seconds)-1 {
			return fmt.Sprint("over ", index)
		}
		return fmt.Sprint(index + 1)
	}
	return "0"
}

// FormatSweepTable has a row for each overload.
func FormatSweepTable(results []SweepResult) string {
	table := NewTable("Server", "Steal", "Capacity/s", "Offered / capacity", "Committed/s", "Share", "Recovery s", "Rejected", "Other errors",
		"Leader changes", "Lost leases", "Baseline p99", "Lag p99")
	for _, result := range results {
		for _, series := range result.Series {
			capacity := GetWorst(series.Steps, func(step SweepStep) float64 { return step.CommitRate })
			for _, step := range series.Steps {
				var otherErrorCount int64
				for _, count := range step.OtherErrors {
					otherErrorCount += count
				}
				table.AddRow(result.Server, fmt.Sprint(series.StealPercent, "%"), math.Round(capacity), fmt.Sprintf("%.1f", step.OfferedRate/capacity),
					math.Round(step.CommitRate), fmt.Sprintf("%.2f", step.CommitRate/capacity), formatRecovery(step.RecoverySeconds, series.Baseline.Writes.P99),
					step.RejectedCount, otherErrorCount, len(step.Phase.LeaderChanges), step.Phase.LostLeases, series.Baseline.Writes.P99, step.Phase.ScheduleLag.P99)
			}
		}
	}
	return table.String()
}

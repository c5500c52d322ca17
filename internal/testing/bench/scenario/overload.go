package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	overloadFactor = 2
	// recoveryFactor times the sustained rate leaves the capacity to drain the backlog of an overload.
	recoveryFactor = 0.5
)

// OverloadResult describes an overload and the recovery that follows it without a pause.
type OverloadResult struct {
	// Phase covers both.
	Phase *load.Result `json:"phase"`
	// OfferedRate counts the writes that the generator dispatched during the overload,
	// and ServedRate those of them that succeeded.
	OfferedRate float64 `json:"offered_rate"`
	ServedRate  float64 `json:"served_rate"`
	// Capacity is the highest rate served in any step or in the overload.
	Capacity float64 `json:"capacity"`
	// RejectedCount is the number of requests that failed with "too many requests".
	RejectedCount   int64             `json:"rejected"`
	OtherErrors     map[string]int64  `json:"other_errors"`
	RecoverySeconds []latency.Summary `json:"recovery_seconds"`
}

// runOverload follows steps, of which the last one has the sustained rate.
func (r RateSearch) runOverload(ctx context.Context, session *Session, steps []*load.Result) (*OverloadResult, error) {
	var capacity float64
	for _, step := range steps {
		_, servedRate := getWriteRates(step.WriteSeconds)
		capacity = max(capacity, servedRate)
	}
	secondCount := int(math.Ceil(r.OverloadDuration.Seconds()))
	duration := time.Duration(secondCount) * time.Second
	phase := session.NewPhase("overload", Timing{r.Warmup, duration + r.StepDuration})
	phase.WriteRate = math.Round(recoveryFactor * steps[len(steps)-1].OfferedWriteRate)
	phase.ExcessRate, phase.ExcessDuration = max(cmp.Or(r.OverloadRate, overloadFactor*capacity)-phase.WriteRate, 0), duration
	phase.DropLateExcess = true
	result, err := session.Generator.RunPhase(ctx, phase)
	if err != nil {
		return nil, err
	}
	return newOverloadResult(result, secondCount, capacity), nil
}

// newOverloadResult evaluates a phase whose first secondCount seconds were the overload.
func newOverloadResult(phase *load.Result, secondCount int, stepCapacity float64) *OverloadResult {
	secondCount = min(secondCount, len(phase.WriteSeconds))
	result := &OverloadResult{Phase: phase, OtherErrors: map[string]int64{}, RecoverySeconds: phase.WriteSeconds[secondCount:]}
	result.OfferedRate, result.ServedRate = getWriteRates(phase.WriteSeconds[:secondCount])
	result.Capacity = max(stepCapacity, result.ServedRate)
	for message, count := range phase.Errors {
		if strings.HasSuffix(message, rpctypes.ErrTooManyRequests.Error()) {
			result.RejectedCount += count
		} else {
			result.OtherErrors[message] = count
		}
	}
	return result
}

func getWriteRates(seconds []latency.Summary) (offeredRate, servedRate float64) {
	for _, second := range seconds {
		offeredRate += float64(second.Count) / float64(len(seconds))
		servedRate += float64(second.Count-second.FailedCount) / float64(len(seconds))
	}
	return offeredRate, servedRate
}

func formatOverloadTable(results []RateResult) string {
	table := NewTable("Overload", "Offered/s", "Served/s", "Offered / capacity", "Too many requests", "Other errors", "Leader changes",
		"Lost leases", "Renewal p99 ms", "Peak RSS", "Schedule lag p99", "Failed writes in each second after", "p99 ms in each second after")
	rowCount := 0
	for _, result := range results {
		if o := result.Overload; o != nil {
			rowCount++
			table.AddRow(result.Server, math.Round(o.OfferedRate), math.Round(o.ServedRate), fmt.Sprintf("%.2f", o.OfferedRate/o.Capacity),
				o.RejectedCount, strings.TrimPrefix(fmt.Sprint(o.OtherErrors), "map"), len(o.Phase.LeaderChanges)+o.Phase.RecoveryLeaderChanges,
				o.Phase.LostLeases, o.Phase.Renewals.P99, load.FormatBytes(o.Phase.PeakResidentBytes), o.Phase.ScheduleLag.P99,
				FormatEach(o.RecoverySeconds, func(s latency.Summary) int64 { return s.FailedCount }),
				FormatEach(o.RecoverySeconds, func(s latency.Summary) latency.Milliseconds { return s.P99 }))
		}
	}
	if rowCount == 0 {
		return ""
	}
	return table.String()
}

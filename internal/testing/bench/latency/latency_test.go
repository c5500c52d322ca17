package latency

import (
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestQuantilesMatchSortedSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var histogram Histogram
		samples := make([]time.Duration, 1000)
		scale := math.Pow(10, 4+5*random.Float64())
		for i := range samples {
			samples[i] = time.Duration(scale * math.Exp(random.NormFloat64()))
			histogram.Record(samples[i], nil)
		}
		slices.Sort(samples)
		summary := Summarize(&histogram)
		for rank, actual := range map[int]Milliseconds{500: summary.P50, 990: summary.P99, 999: summary.P999, 1000: summary.Max} {
			if exact := FromDuration(samples[rank-1]); actual < exact || actual > exact*1.016+0.001 {
				t.Fatalf("rank=%d: reported %v ms, exact %v ms", rank, float64(actual), float64(exact))
			}
		}
	}
}

func TestFailedRequestsAreInfinitelySlow(t *testing.T) {
	series := new(Series)
	for range 98 {
		series.Record(0, time.Millisecond, nil)
	}
	series.Record(2*time.Second, 0, io.EOF)
	if total, _ := series.Summarize(); total.P99 != Failed || total.P50 > 1.02 {
		t.Errorf("total=%+v with 1 failure in 99, expected a failed p99", total)
	}
	series.Record(0, time.Millisecond, nil)
	total, seconds := series.Summarize()
	if total.P99 == Failed || len(seconds) != 3 || seconds[1].Count != 0 || seconds[2].P99 != Failed {
		t.Errorf("total=%+v, seconds=%+v, expected a failed p99 in second 2 only", total, seconds)
	}
	if encoded, err := json.Marshal(total); err != nil || !strings.Contains(string(encoded), `"max_ms":"fail"`) {
		t.Errorf("encoded=%s, err=%v, expected a failed maximum", encoded, err)
	}
}

func TestSlowCountIncludesFailedRequests(t *testing.T) {
	var histogram Histogram
	histogram.Record(99*time.Millisecond, nil)
	histogram.Record(102*time.Millisecond, nil)
	histogram.Record(0, io.EOF)
	if summary := Summarize(&histogram); summary.SlowCount != 2 {
		t.Errorf("SlowCount=%d, expected 2", summary.SlowCount)
	}
}

// Package latency records request latencies from many goroutines in constant
// memory. A failed request counts as infinitely slow.
package latency

import (
	"encoding/json"
	"math"
	"math/bits"
	"strconv"
	"sync/atomic"
	"time"
)

// A histogram divides each power of two of microseconds into 2^precisionBits
// buckets, so a reported quantile is at most 1.6% above the exact one.
const (
	precisionBits = 6
	rangeBits     = 32 // 71 minutes.
	bucketCount   = (rangeBits - precisionBits + 1) << precisionBits

	// maxSeriesSeconds bounds a Series. Later samples join its last second.
	maxSeriesSeconds = 24 * 60 * 60

	// slowDuration is the promised write p99 under a fault.
	slowDuration = 100 * time.Millisecond
)

// Milliseconds is a latency. It is +Inf for a failed request.
type Milliseconds float64

// Failed is the latency of a failed request.
var Failed = Milliseconds(math.Inf(1))

// FromDuration converts duration to Milliseconds.
func FromDuration(duration time.Duration) Milliseconds {
	return Milliseconds(duration) / Milliseconds(time.Millisecond)
}

// String formats the latency without its unit, or as "fail".
func (m Milliseconds) String() string {
	switch {
	case m == Failed:
		return "fail"
	case m < 10:
		return strconv.FormatFloat(float64(m), 'f', 2, 64)
	case m < 100:
		return strconv.FormatFloat(float64(m), 'f', 1, 64)
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64)
}

// MarshalJSON encodes a number, or the string "fail" because JSON has no infinity.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m == Failed {
		return strconv.AppendQuote(nil, m.String()), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (m *Milliseconds) UnmarshalJSON(encoded []byte) error {
	if string(encoded) == strconv.Quote(Failed.String()) {
		*m = Failed
		return nil
	}
	return json.Unmarshal(encoded, (*float64)(m))
}

// Histogram is a latency distribution. The zero value is empty, and all methods
// are safe for concurrent use.
type Histogram struct {
	buckets     [bucketCount]atomic.Int64
	failedCount atomic.Int64
}

func getBucketIndex(duration time.Duration) int {
	microseconds := uint64(min(max(duration.Microseconds(), 0), 1<<rangeBits-1))
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	return shift<<precisionBits + int(microseconds>>shift)
}

func getBucketUpperBound(index int) Milliseconds {
	shift := max(index>>precisionBits-1, 0)
	return Milliseconds((index-shift<<precisionBits+1)<<shift) / 1000
}

// Record adds one request. If err is not nil, duration is ignored.
func (h *Histogram) Record(duration time.Duration, err error) {
	if err != nil {
		h.failedCount.Add(1)
		return
	}
	h.buckets[getBucketIndex(duration)].Add(1)
}

// Summary holds the quantiles of a Histogram.
type Summary struct {
	// Count includes failed requests.
	Count       int64        `json:"count"`
	FailedCount int64        `json:"failed"`
	P50         Milliseconds `json:"p50_ms"`
	P90         Milliseconds `json:"p90_ms"`
	P99         Milliseconds `json:"p99_ms"`
	P999        Milliseconds `json:"p999_ms"`
	Max         Milliseconds `json:"max_ms"`
	// SlowCount is the number of requests that failed or took over slowDuration. Unlike a quantile, it is comparable between windows of different lengths.
	SlowCount int64 `json:"slow"`
}

// Summarize returns the quantiles of the union of histograms.
func Summarize(histograms ...*Histogram) Summary {
	var summary Summary
	var counts [bucketCount]int64
	for _, histogram := range histograms {
		for i := range counts {
			count := histogram.buckets[i].Load()
			counts[i] += count
			summary.Count += count
		}
		summary.FailedCount += histogram.failedCount.Load()
	}
	summary.Count += summary.FailedCount
	summary.SlowCount = summary.FailedCount
	for _, count := range counts[getBucketIndex(slowDuration)+1:] {
		summary.SlowCount += count
	}
	if summary.Count == 0 {
		return summary
	}
	getQuantile := func(permille int64) Milliseconds {
		rank := (summary.Count*permille + 999) / 1000
		for i, count := range counts {
			rank -= count
			if rank <= 0 {
				return getBucketUpperBound(i)
			}
		}
		return Failed
	}
	summary.P50, summary.P90, summary.P99 = getQuantile(500), getQuantile(900), getQuantile(990)
	summary.P999, summary.Max = getQuantile(999), getQuantile(1000)
	return summary
}

// Series keeps one Histogram per second. The zero value is empty, and all
// methods are safe for concurrent use.
type Series struct {
	seconds [maxSeriesSeconds]atomic.Pointer[seriesSecond]
}

type seriesSecond struct {
	Histogram
	lastSlowOffset atomic.Int64
}

// Record adds a request that was scheduled at offset from the start of the series.
func (s *Series) Record(offset, duration time.Duration, err error) {
	slot := &s.seconds[min(int(offset/time.Second), maxSeriesSeconds-1)]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, new(seriesSecond))
	}
	second := slot.Load()
	second.Record(duration, err)
	for err != nil || duration >= slowDuration {
		if last := second.lastSlowOffset.Load(); last >= int64(offset) || second.lastSlowOffset.CompareAndSwap(last, int64(offset)) {
			return
		}
	}
}

// Summarize returns the quantiles of the whole series and of each second up to
// the last one that has a sample.
func (s *Series) Summarize() (total Summary, seconds []Summary) {
	return SummarizeSeconds(s.GetCounts())
}

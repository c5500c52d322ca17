package latency

import "time"

// Counts is a sparse copy of a Histogram, which processes exchange and merge.
// The zero value is empty.
type Counts struct {
	Buckets     map[int]int64
	FailedCount int64
	// LastSlowOffset, in one second of a Series, is the latest offset of a request that failed or took slowDuration.
	LastSlowOffset time.Duration
}

// GetCounts returns a copy of the distribution.
func (h *Histogram) GetCounts() Counts {
	counts := Counts{Buckets: map[int]int64{}, FailedCount: h.failedCount.Load()}
	for i := range h.buckets {
		if count := h.buckets[i].Load(); count > 0 {
			counts.Buckets[i] = count
		}
	}
	return counts
}

// GetCounts returns a copy of each second up to the last one that has a sample.
func (s *Series) GetCounts() (seconds []Counts) {
	for i := range s.seconds {
		if histogram := s.seconds[i].Load(); histogram != nil {
			seconds = append(seconds, make([]Counts, i-len(seconds))...)
			seconds = append(seconds, histogram.GetCounts())
			seconds[i].LastSlowOffset = time.Duration(histogram.lastSlowOffset.Load())
		}
	}
	return seconds
}

// MergeCounts returns the union of parts.
func MergeCounts(parts ...Counts) *Histogram {
	union := new(Histogram)
	for _, part := range parts {
		for index, count := range part.Buckets {
			union.buckets[min(max(index, 0), bucketCount-1)].Add(count)
		}
		union.failedCount.Add(part.FailedCount)
	}
	return union
}

// SummarizeSeconds returns the quantiles of the union of several results of
// Series.GetCounts, in total and for each second.
func SummarizeSeconds(series ...[]Counts) (total Summary, seconds []Summary) {
	var all []Counts
	for second := 0; ; second++ {
		firstIndex := len(all)
		for _, part := range series {
			if second < len(part) {
				all = append(all, part[second])
			}
		}
		if len(all) == firstIndex {
			return Summarize(MergeCounts(all...)), seconds
		}
		seconds = append(seconds, Summarize(MergeCounts(all[firstIndex:]...)))
	}
}

// FindRecovery returns the offset of the last slow request in the last second whose p99 is slow,
// for the union of several results of Series.GetCounts. It is Failed if no second follows that one.
func FindRecovery(series ...[]Counts) Milliseconds {
	_, seconds := SummarizeSeconds(series...)
	index := len(seconds) - 1
	for index >= 0 && seconds[index].P99 < FromDuration(slowDuration) {
		index--
	}
	if index < 0 {
		return 0
	}
	if index == len(seconds)-1 {
		return Failed
	}
	offset := time.Duration(index) * time.Second
	for _, part := range series {
		if index < len(part) {
			offset = max(offset, part[index].LastSlowOffset)
		}
	}
	return FromDuration(offset)
}

package resume

import (
	"runtime"
	"testing"
)

// BenchmarkExchangeAfterCompaction is the work of one of five holders for 1.5 million idle watches of distinct keys.
func BenchmarkExchangeAfterCompaction(b *testing.B) {
	const memberCount, watchCount, revisionsPerCompaction = 5, 1_500_000, 18_000_000
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	var members [memberCount]*Records
	var cursors [memberCount]Cursor
	for index := range members {
		members[index] = NewRecords(uint64(index+1), watchCount)
	}
	revision, pageBytes := int64(0), 0
	for b.Loop() {
		b.StopTimer()
		revision, pageBytes = revision+revisionsPerCompaction, 0
		for index := range watchCount {
			members[index%memberCount].Add(newTestKey(index), Interval{1, revision})
		}
		b.StartTimer()
		for index := 1; index < memberCount; index++ {
			pageBytes += importRecords(b, members[0], members[index], &cursors[index])
		}
	}
	holder := members[0]
	clear(members[:])
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(holder)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(pageBytes)/1e6, "received-MB")
}

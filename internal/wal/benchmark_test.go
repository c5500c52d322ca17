package wal

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"steadykv/internal/vfs"
)

// BenchmarkCommitLatency appends 28 KB about once a millisecond, without waiting
// for earlier appends, on the disk of TMPDIR. Run it with -benchtime=1000x.
func BenchmarkCommitLatency(b *testing.B) {
	delayed := vfs.NewFaulty(vfs.OS{})
	delayed.Set(vfs.DiskFault{SyncMedian: 2 * time.Millisecond, SyncP99: 8 * time.Millisecond})
	b.Run("new files", func(b *testing.B) { measureCommitLatency(b, vfs.OS{}, false) })
	b.Run("recycled files", func(b *testing.B) { measureCommitLatency(b, vfs.OS{}, true) })
	b.Run("delayed syncs", func(b *testing.B) { measureCommitLatency(b, delayed, false) })
}

func measureCommitLatency(b *testing.B, fileSystem vfs.FS, isRecycled bool) {
	const segmentBytes = 32 << 20
	start := time.Now()
	log := New(Config{
		FS: fileSystem, Directory: b.TempDir(), SegmentBytes: segmentBytes, Alignment: vfs.BufferAlignment,
		RunID: 1, Now: func() time.Duration { return time.Since(start) }, OnNewSegment: func() {},
	})
	defer log.Close()
	if isRecycled {
		if err := vfs.ReplaceFile(fileSystem, log.getSlotPath(1), make([]byte, segmentBytes)); err != nil {
			b.Fatal(err)
		}
	}
	if _, err := log.Recover(Start{}, nil); err != nil {
		b.Fatal(err)
	}
	ctx, cancel := context.WithCancel(b.Context())
	var writers, waiters sync.WaitGroup
	for index := range WriterCount {
		writers.Go(func() {
			for ctx.Err() == nil {
				if didWrite, _ := log.WriteBatch(index); didWrite {
					_, _ = log.SyncBatch(index, func(uint64) {}) // WaitSynced reports a failure
					continue
				}
				select {
				case <-log.Pending():
				case <-ctx.Done():
				}
			}
		})
	}
	data, latencies := make([]byte, 28_000), make([]time.Duration, b.N)
	for index := range latencies {
		time.Sleep(rand.N(time.Millisecond))
		records, appendedAt := []Record{{Data: data}}, time.Now()
		log.Append(records, 0)
		waiters.Go(func() {
			if err := log.WaitSynced(ctx, records[0].Address); err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(appendedAt)
		})
	}
	waiters.Wait()
	cancel()
	writers.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(log.GetActivity().SyncCount)/float64(b.N), "syncs/op")
}

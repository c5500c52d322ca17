package raft

import (
	"testing"
	"time"
)

// testDiskLog has the cluster's committed entries from firstIndex on.
type testDiskLog struct {
	cluster        *testCluster
	firstIndex     uint64
	isHung         bool
	readCount      int
	importDuration time.Duration
}

func (d *testDiskLog) FindTerm(index uint64) (uint64, bool) {
	if d.cluster == nil || index < d.firstIndex || index > uint64(len(d.cluster.committed)) {
		return 0, false
	}
	return d.cluster.committed[index-1].Term, true
}

func (d *testDiskLog) TakeEntries(_, afterIndex, lastIndex uint64, _ int) []*Entry {
	if d.isHung {
		return nil
	}
	d.readCount++
	return d.cluster.committed[afterIndex:min(afterIndex+8, lastIndex, uint64(len(d.cluster.committed)))]
}

func (d *testDiskLog) EstimateImportDuration() time.Duration { return d.importDuration }

func (d *testDiskLog) IsPreferred() bool { return true }

func TestDiskStreamEndsOnceAnImportWouldBeFaster(t *testing.T) {
	const lagEntries = 10_000
	for _, test := range []struct {
		importDuration   time.Duration
		entriesPerSecond int
		// expectedEnd is 0 for a stream that reaches the log in memory.
		expectedEnd time.Duration
	}{
		{time.Second, 1000, time.Second}, {time.Second, 6000, 0}, {30 * time.Second, 1000, 0}, {30 * time.Second, 100, 5 * time.Second},
	} {
		clock := timing{config: Config{DiskLog: &testDiskLog{importDuration: test.importDuration}}.WithDefaults()}
		var log raftLog
		log.baseIndex = lagEntries
		var stream diskStream
		stream.start(&log, &clock, 0)
		var end time.Duration
		for index := 0; index < lagEntries && end == 0; index += test.entriesPerSecond / 10 {
			if !stream.checkProgress(&log, &clock, uint64(index)) {
				end = clock.clock
			}
			clock.clock += time.Second / 10
		}
		if end != test.expectedEnd {
			t.Errorf("%+v: the stream ended after %v", test, end)
		}
	}
}

func TestFormerLeaderBehindTheLogInMemory(t *testing.T) {
	for name, test := range map[string]struct {
		disk        testDiskLog
		lossPercent int
		needsImport bool
	}{
		"disk has its entries":   {disk: testDiskLog{firstIndex: 1}},
		"link loses messages":    {disk: testDiskLog{firstIndex: 1}, lossPercent: 10},
		"disk lacks its entries": {disk: testDiskLog{firstIndex: 50}, needsImport: true},
		"reads hang":             {disk: testDiskLog{firstIndex: 1, isHung: true}, needsImport: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, former := newRunningCluster(t, 3, 1, Config{MaxLogBytes: 16 << 10, DiskLog: &test.disk})
			test.disk.cluster = c
			c.commitCommand()
			c.isolate(former)
			for range 20 {
				if err := c.propose(former, 100); err != nil {
					t.Fatal(err)
				}
			}
			c.runFor(20 * time.Millisecond)
			c.crash(former)
			c.runFor(time.Second)
			c.runWithLoad(time.Second, 500)
			c.block(func(message *Message) bool { return message.To == former.id && c.random.IntN(100) < test.lossPercent })
			c.start(former)
			c.runWithLoad(time.Second, 500)
			c.runUntil("the former leader has applied all entries or needs an import", 10*time.Second, func() bool {
				return former.appliedIndex == uint64(len(c.committed)) || former.core.Status().NeedsSnapshot
			})
			if needsImport := former.core.Status().NeedsSnapshot; needsImport != test.needsImport || (test.disk.readCount == 0) != needsImport {
				t.Errorf("NeedsSnapshot = %t after %d reads, expected %t", needsImport, test.disk.readCount, test.needsImport)
			}
		})
	}
}

// This is a test of bug 1081.
func TestDiskStreamOutpacesTheCommitsOnALongLink(t *testing.T) {
	const commitBytesPerSecond = 21 << 20
	config := Config{}.WithDefaults()
	for roundTrip, expectedBytes := range map[time.Duration]int{0: 4 << 20, 400 * time.Millisecond: config.MaxInflightBytes} {
		var stream diskStream
		byteCount := 0
		for ; stream.hasWindow(&config, 0, config.MaxInflightBytes, roundTrip); byteCount += config.MaxAppendBytes {
			stream.inflight = append(stream.inflight, sentBatch{1, config.MaxAppendBytes})
		}
		if byteCount != expectedBytes || byteCount < scaleBytes(commitBytesPerSecond, roundTrip, time.Second) {
			t.Errorf("roundTrip=%v: the window has %d bytes, expected %d", roundTrip, byteCount, expectedBytes)
		}
	}
}

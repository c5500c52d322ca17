package compat

import (
	"context"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/kv/watch/resume"
	"steadykv.example/steadykv/test/harness"
)

// https://github.com/etcd-io/etcd/issues/18089 and https://github.com/etcd-io/etcd/issues/10681
func TestDeleteAtCompactRevisionArrivesWithPreviousValue(t *testing.T) {
	f := startFixture(t)
	f.putKey("key", "first")
	deleteRevision := f.deleteKey("key")
	putRevision := f.putKey("key", "second")
	f.compactHistory(deleteRevision)

	checkEvents := func() {
		w := f.openWatchStream()
		watchID := w.createWatch(&pb.WatchCreateRequest{Key: []byte("key"), StartRevision: deleteRevision, PrevKv: true}).WatchId
		w.waitForProgress(putRevision)
		events := w.events[watchID]
		if len(events) != 2 || events[0].Type != mvccpb.DELETE || events[0].Kv.ModRevision != deleteRevision ||
			string(events[0].PrevKv.GetValue()) != "first" || string(events[1].Kv.Value) != "second" || events[1].PrevKv != nil {
			t.Fatalf("received %v, expected the DELETE at revision %d with its previous value, then the PUT", events, deleteRevision)
		}
	}
	checkEvents()
	f.Kill()
	f.StartMembers(f.Members...)
	checkEvents()
}

// waitForTrim returns once the member has discarded the compacted revision, at which a relay could resume until then.
func waitForTrim(t *testing.T, probe *watchStream, revision int64) {
	harness.WaitUntil(t, "the compacted history is discarded", func() bool {
		request := &pb.WatchCreateRequest{Key: []byte("unwritten"), StartRevision: revision}
		resume.Mark(request)
		probe.requestCancel(probe.createWatch(request).WatchId)
		return probe.waitForCancellation().CompactRevision != 0
	})
}

// https://github.com/etcd-io/etcd/issues/17529 and https://github.com/etcd-io/etcd/issues/10681
func TestCompactionPastSlowWatchesLeavesNoGap(t *testing.T) { checkCompactionPastSlowWatches(t, true) }

// The watches may continue in the compacted history while the member discards it.
func TestTrimDuringSlowWatchesLeavesNoGap(t *testing.T) { checkCompactionPastSlowWatches(t, false) }

func checkCompactionPastSlowWatches(t *testing.T, waitsForTrim bool) {
	const watchCount, writeCount, compactionInterval, valueBytes = 50, 300, 100, 16 << 10
	f := startFixture(t)
	revision := f.putKey("key", "")
	w := f.openWatchStream()
	nextRevisions := map[int64]int64{}
	for range watchCount {
		nextRevisions[w.createWatch(&pb.WatchCreateRequest{Key: []byte("key"), PrevKv: true}).WatchId] = revision + 1
	}
	// The stream is not read while 480 MiB of events accumulate.
	for i := range writeCount {
		revision = f.putKey("key", newRandomValue(valueBytes))
		if i%compactionInterval == compactionInterval/2 {
			f.compactHistory(revision)
		}
	}
	if waitsForTrim {
		waitForTrim(t, f.openWatchStream(), revision-compactionInterval)
	}
	compactedCount := 0
	w.receiveUntil(false, func(response *pb.WatchResponse) bool {
		clear(w.events)
		watchID := response.WatchId
		for _, event := range response.Events {
			if event.Kv.ModRevision != nextRevisions[watchID] || event.PrevKv.GetModRevision() != event.Kv.ModRevision-1 {
				t.Fatalf("watch %d received revision %d with previous revision %d, expected revision %d",
					watchID, event.Kv.ModRevision, event.PrevKv.GetModRevision(), nextRevisions[watchID])
			}
			nextRevisions[watchID]++
		}
		if response.Canceled {
			compactedCount++
			if response.CompactRevision <= nextRevisions[watchID] {
				t.Fatalf("watch %d needs revision %d but was canceled with %v", watchID, nextRevisions[watchID], response)
			}
		}
		if response.Canceled || nextRevisions[watchID] > revision {
			delete(nextRevisions, watchID)
		}
		return len(nextRevisions) == 0
	})
	if waitsForTrim && compactedCount == 0 {
		t.Error("no watch ended as compacted, so the stream was not saturated")
	}
}

// https://github.com/etcd-io/etcd/issues/15220
func TestProgressIsOrderedWithEventsUnderWrites(t *testing.T) {
	const writerCount, progressCount, revisionCount = 8, 300, 2000
	f := startFixture(t)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers errgroup.Group
	for i := range writerCount {
		writers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = f.client.Put(t.Context(), fmt.Sprint("key", i), "value")
			}
			return err
		})
	}
	defer func() {
		stopWriters()
		harness.RequireNoError(t, writers.Wait())
	}()

	// Every revision has one event, so progress must equal the last event's revision.
	lastRevision := f.putKey("key", "value") - 1
	w := f.openWatchStream()
	w.createWatch(&pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), StartRevision: lastRevision + 1})
	for i := 0; i < progressCount || lastRevision < revisionCount; i++ {
		w.receiveUntil(true, func(response *pb.WatchResponse) bool {
			for _, event := range response.Events {
				lastRevision++
				if event.Kv.ModRevision != lastRevision {
					t.Fatalf("received revision %d, expected %d", event.Kv.ModRevision, lastRevision)
				}
			}
			if isStreamProgress(response) && response.Header.Revision != lastRevision {
				t.Fatalf("progress revision %d follows the event at revision %d", response.Header.Revision, lastRevision)
			}
			return isStreamProgress(response)
		})
	}
}

// https://github.com/etcd-io/etcd/issues/17507
func TestIdleWatchFromOldRevisionGetsProgress(t *testing.T) {
	f := startFixture(t)
	startRevision := f.putKey("other", "1")
	f.putKey("other", "2")
	revision := f.putKey("other", "3")
	w := f.openWatchStream()
	w.createWatch(&pb.WatchCreateRequest{Key: []byte("idle"), StartRevision: startRevision})
	if progress := w.waitForProgress(revision); progress.Header.Revision != revision || len(w.events) > 0 {
		t.Errorf("received %v and the events %v, expected only progress at revision %d", progress, w.events, revision)
	}
}

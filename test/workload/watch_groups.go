package workload

import (
	"context"
	"fmt"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
)

const watchesPerGroup = 4

// watchGroup is a stream of its own on the shared client, with watches of random prefixes. The
// history shows a gap only before a later response, so each watch must report the final revision.
type watchGroup struct {
	stream watchStream
	// progressRevisions has the latest progress revision of each watch.
	progressRevisions [watchesPerGroup]atomic.Int64
}

func (w *Workload) startWatchGroup() *watchGroup {
	group := &watchGroup{stream: watchStream{clientv3.NewWatcher(w.shared), w.shared.Endpoints()}}
	var firstRevision int64
	w.updateRecord(func(h *history.History) { firstRevision = h.InitialRevision + 1 })
	for index := range watchesPerGroup {
		current := w.newWorker(w.ctx, w.shared)
		observe := func(_ *history.History, response history.WatchResponse) {
			if response.ProgressRevision != 0 {
				group.progressRevisions[index].Store(response.ProgressRevision)
			}
		}
		// A watch that ends as compacted is replaced.
		w.streamWorkers.Go(func() {
			for wait.Sleep(w.ctx, requestInterval) == nil {
				w.watchPrefix(w.ctx, group.stream, current.choosePrefix(), max(current.choosePastRevision(), firstRevision), observe)
			}
		})
	}
	return group
}

// waitForWatchGroups requests progress until every watch of every group has reached revision.
func (w *Workload) waitForWatchGroups(revision int64) error {
	ctx, cancel := context.WithTimeout(w.ctx, harness.Timeout)
	defer cancel()
	for groupIndex, group := range w.watchGroups {
		for index := range watchesPerGroup {
			for group.progressRevisions[index].Load() < revision {
				_ = group.stream.RequestProgress(ctx) // It is repeated.
				if err := wait.Sleep(ctx, requestInterval); err != nil {
					return fmt.Errorf("watch %d of group %d has progress revision %d, expected %d: %w",
						index, groupIndex, group.progressRevisions[index].Load(), revision, err)
				}
			}
		}
	}
	return nil
}

package member

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/storage"
)

// maxOtherIncarnations bounds incarnationHistory.others. The one that was heard least recently is dropped.
const maxOtherIncarnations = 63

// incarnationHistory has the processes that this member has been or has heard from since its machine booted. A client tells the cluster from
// a copy of its volumes by them. So they are saved only in the marker directory, which no image of a disk has.
type incarnationHistory struct {
	own uint64
	// path is set by load.
	path string
	// added holds a value if the file lacks an incarnation.
	added chan struct{}

	mutex sync.Mutex
	// others ends with the one that was heard last.
	others []uint64
}

func newIncarnationHistory() *incarnationHistory {
	return &incarnationHistory{own: rand.Uint64() | 1, added: make(chan struct{}, 1)}
}

// load adds the history of the previous process in the same data directory, unless a copy has replaced that directory's contents.
func (h *incarnationHistory) load(config *Config, identity formation.Identity, status raft.DiskStatus) {
	directory, _ := filepath.Abs(config.DataDirectory) // It fails only without a working directory, in which case the data directory did not open.
	h.path = filepath.Join(config.MarkerDirectory, fmt.Sprintf("incarnations-%016x-%016x-%016x", identity.ClusterID, identity.ID, xxhash.Sum64String(directory)))
	content, _ := storage.ReadHostRecord(h.path) // saveIncarnations reports a directory that cannot be used.
	reader := wire.NewReader(content)
	if saved := requestid.ReadIncarnations(reader); reader.Finish() == nil && status != raft.DiskStale {
		for _, incarnation := range saved {
			h.recordIncarnation(incarnation)
		}
	}
}

func (h *incarnationHistory) recordIncarnation(incarnation uint64) {
	if incarnation == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.Index(h.others, incarnation); index >= 0 {
		h.others = append(slices.Delete(h.others, index, index+1), incarnation)
		return
	}
	h.others = append(slices.Delete(h.others, 0, max(len(h.others)+1-maxOtherIncarnations, 0)), incarnation)
	wait.Notify(h.added)
}

func (h *incarnationHistory) listIncarnations() []uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Concat(h.others, []uint64{h.own})
}

// saveIncarnations keeps the file current until ctx ends. After a failure, the next process starts without a history, as after a reboot.
func (n *node) saveIncarnations(ctx context.Context) error {
	h, failureLog := n.incarnations, rate.Sometimes{First: 1}
	for isRunning := true; isRunning; wait.ForSignal(ctx, h.added) {
		isRunning = ctx.Err() == nil
		if err := storage.WriteHostRecord(h.path, requestid.AppendIncarnations(nil, h.listIncarnations())); err != nil {
			failureLog.Do(func() {
				n.logger.Warn("cannot record the cluster's processes in --marker-dir, so after a restart of all members, proxies need one of their given endpoints", "error", err)
			})
		}
	}
	return nil
}

// ListIncarnations returns the incarnations of this process, of its predecessors and of its latest peers.
func (m *Member) ListIncarnations() []uint64 { return m.incarnations.listIncarnations() }

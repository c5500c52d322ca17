package workload

import (
	"errors"
	"os"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
)

// minRevisionGap tells the compaction of a recovery from those that the workload requests.
const minRevisionGap = 1_000_000_000

// expectedRecovery has the end of the change log that a recovery compacts before a watch can receive it.
type expectedRecovery struct {
	startedAt time.Duration
	events    map[int64][]history.Event
}

// ExpectRecovery must precede accept-unverified-disks. It reads the changes that no watch has received from
// the longest log of members. Like the rest of the change log, they must agree with every response.
func (w *Workload) ExpectRecovery(members ...*harness.Member) {
	w.t.Helper()
	var source *harness.Member
	var longest raft.LogEnd
	for _, member := range members {
		if end := w.cluster.ReadStatus(member).LogEnd; end.Compare(longest) >= 0 {
			source, longest = member, end
		}
	}
	var events map[int64][]history.Event
	// A running member can replace a file during the copy.
	harness.WaitUntil(w.t, "a copy of the data directory of "+source.Name+" opens", func() bool {
		var err error
		if events, err = readLoggedEvents(source, w.GetRevision()+1); err != nil {
			w.t.Log(err)
		}
		// A log that ends with the recovery entry has no changes beyond those of the previous call.
		return err == nil || errors.Is(err, rpctypes.ErrGRPCCompacted)
	})
	w.updateRecord(func(*history.History) {
		if w.recovery == nil {
			w.recovery = &expectedRecovery{startedAt: w.getTime()}
		}
		if events != nil {
			w.recovery.events = events
		}
	})
}

func readLoggedEvents(member *harness.Member, nextRevision int64) (map[int64][]history.Event, error) {
	directory, err := os.MkdirTemp("", "steadykv-log-copy-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	if err := os.CopyFS(directory, os.DirFS(member.DataDirectory)); err != nil {
		return nil, err
	}
	opened, err := storage.OpenReadOnly(storage.ReadOnlyOptions{Directory: directory})
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	result := map[int64][]history.Event{}
	for store := opened.Machine.Store(); nextRevision <= store.Revision(); {
		events, next, err := store.ReadChanges(mvcc.ChangeQuery{FromRevision: nextRevision, Select: func([]byte) (bool, bool) { return true, true }})
		if err != nil {
			return nil, err
		}
		for _, event := range events {
			versions := convertKeyValues(event.Kv, event.PrevKv)
			result[event.Kv.ModRevision] = append(result[event.Kv.ModRevision], history.Event{KeyValue: versions[0], Previous: versions[1]})
		}
		nextRevision = next
	}
	return result, nil
}

// observeResponse extends the change log across a recovery, if one is expected and has ended a watch with response.
func (r *expectedRecovery) observeResponse(h *history.History, response history.WatchResponse) {
	if r == nil || response.CompactRevision < h.InitialRevision+minRevisionGap {
		return
	}
	if response.CompactRevision >= h.GetLastRevision()+minRevisionGap {
		for r.events[h.GetLastRevision()+1] != nil {
			h.Changes = append(h.Changes, history.Change{Events: r.events[h.GetLastRevision()+1], ObservedAt: response.Time})
		}
		h.Gaps = append(h.Gaps, history.RevisionGap{LastRevision: h.GetLastRevision(), BumpedRevision: response.CompactRevision})
	}
	// Each election of one recovery skips revisions, so a gap can hold several compactions.
	for _, gap := range h.Gaps {
		if gap.LastRevision < response.CompactRevision && response.CompactRevision <= gap.BumpedRevision {
			h.Compactions = append(h.Compactions, history.Compaction{Call: r.startedAt, Return: response.Time, Revision: response.CompactRevision, IsAcknowledged: true})
		}
	}
}

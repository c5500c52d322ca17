package workload

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/history"
)

const (
	// The mean pauses of one worker.
	requestInterval    = 15 * time.Millisecond
	compactionInterval = 500 * time.Millisecond

	// Half of the requests go to the hot keys, on which clients conflict.
	hotPrefix, hotKeyCount   = "hot/", 8
	coldPrefix, coldKeyCount = "cold/", 300
	minValueBytes            = 16
	maxValueBytes            = 8 << 10
	listPageSize             = 40
	// maxRevisionAge is how many revisions back a list, a watch or a compaction reaches.
	maxRevisionAge = 300
)

func (w *worker) chooseKey() string {
	if w.random.IntN(2) == 0 {
		return fmt.Sprintf("%s%d", hotPrefix, w.random.IntN(hotKeyCount))
	}
	return fmt.Sprintf("%s%03d", coldPrefix, w.random.IntN(coldKeyCount))
}

// choosePrefix returns a key without up to two of its last bytes.
func (w *worker) choosePrefix() string {
	key := w.chooseKey()
	return key[:len(key)-w.random.IntN(3)]
}

// choosePastRevision returns a revision of this window that a watch has received.
func (w *worker) choosePastRevision() (revision int64) {
	age := int(w.random.Int64N(maxRevisionAge))
	w.workload.updateRecord(func(h *history.History) { revision = h.GetPastRevision(age) })
	return revision
}

// newPut returns a put of a unique value with randomBytes incompressible bytes.
// Half of the values also have a part that compresses.
func (w *worker) newPut(key string, randomBytes int) history.Request {
	var value []byte
	for len(value) < randomBytes {
		value = binary.LittleEndian.AppendUint64(value, w.random.Uint64())
	}
	value = append(value, make([]byte, w.random.IntN(2)*randomBytes)...)
	hash := xxhash.Sum64(value)
	w.values[hash] = string(value)
	return history.Request{Kind: history.KindPut, Key: key, Value: hash, OmitsPrevious: w.random.IntN(2) == 0}
}

func (w *worker) newRandomPut(key string) history.Request {
	return w.newPut(key, minValueBytes+w.random.IntN(maxValueBytes>>w.random.IntN(8)))
}

func newPrefixRange(prefix string) history.Request {
	return history.Request{Key: prefix, End: clientv3.GetPrefixRangeEnd(prefix)}
}

func (w *worker) sendRandomRequest() {
	key := w.chooseKey()
	switch choice := w.random.IntN(100); {
	case choice < 25:
		w.sendRandomRead()
	case choice < 50:
		w.execute(newOperation(w.newRandomPut(key)))
	case choice < 75:
		w.compareAndSwap(key)
	case choice < 83:
		w.execute(newOperation(history.Request{Kind: history.KindDelete, Key: key}))
	case choice < 85:
		// The range has up to 10 cold keys, or all hot ones.
		deletion := newPrefixRange(key[:len(key)-1])
		deletion.Kind = history.KindDelete
		w.execute(newOperation(deletion, w.newRandomPut("deleter")))
	default:
		w.sendTransaction()
	}
}

// sendWithShortTimeout keeps the load up while a member does not answer, and
// leaves writes that take effect after their call has returned.
func (w *worker) sendWithShortTimeout() {
	w.timeout = shortRequestTimeout
	w.sendRandomRequest()
}

func (w *worker) sendRandomRead() {
	switch choice := w.random.IntN(20); {
	case choice < 14:
		w.execute(newOperation(history.Request{Key: w.chooseKey()}))
	case choice < 17:
		w.execute(newOperation(newPrefixRange(hotPrefix)))
	case choice < 19:
		w.execute(newOperation(history.Request{Key: w.chooseKey(), Revision: w.choosePastRevision()}))
	default:
		w.listPages()
	}
}

// compareAndSwap updates key as Kubernetes does.
func (w *worker) compareAndSwap(key string) {
	read := w.execute(newOperation(history.Request{Key: key}))
	if read.Outcome != history.OutcomeAcknowledged {
		return
	}
	compare := history.Compare{Key: key}
	for _, current := range read.Results[0].KeyValues {
		compare.ModRevision = current.ModRevision
	}
	w.execute(&history.Operation{Compares: []history.Compare{compare}, Then: []history.Request{w.newRandomPut(key)}, Else: read.Then})
}

// sendTransaction puts, deletes and reads several hot keys at once.
func (w *worker) sendTransaction() {
	var keys []string
	for _, index := range w.random.Perm(hotKeyCount) {
		keys = append(keys, fmt.Sprintf("%s%d", hotPrefix, index))
	}
	w.execute(newOperation(w.newRandomPut(keys[0]), history.Request{Key: keys[1]}, history.Request{Kind: history.KindDelete, Key: keys[2]}, w.newRandomPut(keys[3])))
}

// listPages reads the cold keys in pages, at one revision.
func (w *worker) listPages() {
	request := newPrefixRange(coldPrefix)
	request.Revision, request.Limit = w.choosePastRevision(), listPageSize
	for {
		page := w.execute(newOperation(request))
		if page.Outcome != history.OutcomeAcknowledged || len(page.Results[0].KeyValues) < listPageSize {
			return
		}
		request.Key = page.Results[0].KeyValues[listPageSize-1].Key + "\x00"
	}
}

// compact never passes the change log, which would leave a gap in it.
func (w *worker) compact() {
	compaction := history.Compaction{Revision: w.choosePastRevision(), Call: w.workload.getTime()}
	ctx, cancel := w.newRequestContext()
	defer cancel()
	_, err := w.client.Compact(ctx, compaction.Revision)
	compaction.Return, compaction.IsAcknowledged = w.workload.getTime(), err == nil
	w.workload.updateRecord(func(h *history.History) { h.Compactions = append(h.Compactions, compaction) })
}

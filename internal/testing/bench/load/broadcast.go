package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/payload"
)

// unknownSequence is that of a watch whose revision was compacted.
const unknownSequence = math.MaxUint32

// Broadcast is a key range that one process writes and every agent watches. The
// initial values have sequence number 0, and update n writes sequence number n to
// key n modulo the key count, so a watch needs no state for each key.
type Broadcast struct {
	model *model
	// sequence is that of the latest update. Only the writer uses it.
	sequence uint32

	// clockOffset is the writer's clock minus this process's.
	clockOffset time.Duration
	watches     []*broadcastWatch
	deliveries  atomic.Pointer[latency.Histogram]
}

// NewBroadcast returns one process's view of keyCount keys under keyPrefix.
// clockOffset is the writer's clock minus the local one.
func NewBroadcast(keyPrefix string, keyCount, valueBytes int, clockOffset time.Duration) (*Broadcast, error) {
	values, err := payload.NewSource(payload.Config{MeanBytes: valueBytes, IsFixedSize: true, RewriteInterval: 1}, 1)
	if err != nil {
		return nil, err
	}
	b := &Broadcast{model: newModel(keyPrefix, keyCount, values), clockOffset: clockOffset}
	b.deliveries.Store(new(latency.Histogram))
	return b, nil
}

func (b *Broadcast) buildPut(keyIndex int) clientv3.Op {
	header := payload.Header{KeyIndex: uint32(keyIndex), Sequence: b.sequence, ScheduledUnixNanos: time.Now().UnixNano()}
	return clientv3.OpPut(b.model.formatKey(keyIndex), string(b.model.values.AppendValue(nil, header)))
}

// putOnce compares the key's revision, so that at most one attempt commits.
func (b *Broadcast) putOnce(ctx context.Context, client clientv3.KV, keyIndex int) error {
	key := b.model.formatKey(keyIndex)
	current, err := Retry(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return client.Get(ctx, key, clientv3.WithCountOnly())
	})
	if err == nil {
		put := b.buildPut(keyIndex)
		_, err = Retry(ctx, func(ctx context.Context) (*clientv3.TxnResponse, error) {
			return client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "<", current.Header.GetRevision()+1)).Then(put).Commit()
		})
	}
	if err != nil {
		return fmt.Errorf("write key %q: %w", key, err)
	}
	return nil
}

// WriteKeys writes the initial values. No agent may be watching yet.
func (b *Broadcast) WriteKeys(ctx context.Context, client clientv3.KV) error {
	return RunParallel(ctx, len(b.model.keys), bulkWorkerCount, func(ctx context.Context, i int) error { return b.putOnce(ctx, client, i) })
}

// WriteUpdate changes one key.
func (b *Broadcast) WriteUpdate(ctx context.Context, client clientv3.KV) error {
	b.sequence++
	return b.putOnce(ctx, client, int(b.sequence)%len(b.model.keys))
}

// GetSequence returns the number of calls of WriteUpdate.
func (b *Broadcast) GetSequence() uint32 { return b.sequence }

// VerifyBroadcast waits until every agent has received the update with the given
// sequence number, and returns the delivery latencies since the previous call.
// It adds missing events to the wrong responses of result.
func (g *Generator) VerifyBroadcast(ctx context.Context, b *Broadcast, sequence uint32, result *Result) (latency.Counts, error) {
	earlierWrongCount := g.wrongResponses.getCount()
	err := g.waitForEvents(ctx, len(b.watches), func(i int) error {
		if actual := b.watches[i].sequence.Load(); actual != sequence && actual != unknownSequence {
			return fmt.Errorf("missing events under %q: a watch reached sequence=%d, expected %d", b.model.keyPrefix, actual, sequence)
		}
		return nil
	})
	result.WrongAnswers += g.wrongResponses.getCount() - earlierWrongCount
	return b.deliveries.Swap(new(latency.Histogram)).GetCounts(), err
}

// broadcastWatch is one agent's watch on a Broadcast.
type broadcastWatch struct {
	generator    *Generator
	broadcast    *Broadcast
	nextRevision int64
	sequence     atomic.Uint32
}

func (b *Broadcast) addWatch(g *Generator) *broadcastWatch {
	watch := &broadcastWatch{generator: g, broadcast: b}
	b.watches = append(b.watches, watch)
	return watch
}

// skipIdleRevisions does nothing, because only the writer knows the latest update.
func (w *broadcastWatch) skipIdleRevisions() {}

func (w *broadcastWatch) buildCreateRequest() *pb.WatchCreateRequest {
	model := w.broadcast.model
	return model.buildWatchRequest(0, len(model.keys), w.nextRevision)
}

func (w *broadcastWatch) handleResponse(response clientv3.WatchResponse, receivedAt time.Time) (compactedRevision int64) {
	g := w.generator
	switch {
	case response.CompactRevision != 0:
		g.counters.watchResyncs.Add(1)
		compactedRevision, w.nextRevision = max(w.nextRevision, 1), 0
		w.sequence.Store(unknownSequence)
	case response.Created && w.nextRevision == 0:
		w.nextRevision = response.Header.GetRevision()
	case response.IsProgressNotify():
		w.nextRevision = max(w.nextRevision, response.Header.GetRevision()+1)
	}
	g.counters.watchEvents.Add(int64(len(response.Events)))
	for _, event := range response.Events {
		if err := w.checkEvent(event, receivedAt); err != nil {
			g.wrongResponses.add(fmt.Errorf("%s event for key %q at revision=%d: %w", event.Type, event.Kv.GetKey(), event.Kv.GetModRevision(), err))
		}
	}
	return compactedRevision
}

func (w *broadcastWatch) checkEvent(event *mvccpb.Event, receivedAt time.Time) error {
	b := w.broadcast
	index, err := b.model.parseKey(event.Kv.GetKey(), 0, len(b.model.keys))
	if err != nil {
		return err
	}
	version, header, err := b.model.decodeVersion(index, event.Kv)
	if err != nil {
		return err
	}
	previous := w.sequence.Load()
	if previous == 0 && header.Sequence == 0 {
		return nil // A watch that starts "now" on a lagging member receives initial values.
	}
	if version.revision < w.nextRevision {
		return errors.New("duplicate or reordered")
	}
	w.nextRevision = version.revision + 1
	b.deliveries.Load().Record(receivedAt.Add(b.clockOffset).Sub(time.Unix(0, header.ScheduledUnixNanos)), nil)
	w.sequence.Store(header.Sequence)
	if previous != unknownSequence && header.Sequence != previous+1 {
		return fmt.Errorf("gap: sequence=%d does not follow %d", header.Sequence, previous)
	}
	return nil
}

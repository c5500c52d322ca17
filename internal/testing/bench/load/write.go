package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/payload"
)

const (
	// maxKeyRedraws bounds the Zipf draws for a key with no write in flight. After
	// that, draws are uniform, so that a stall does not exhaust the popular keys.
	maxKeyRedraws = 4
	maxKeyDraws   = 64
	// staleRevision is that of an empty store, which no key can have.
	staleRevision = 1
)

var errNoIdleKey = errors.New("generator: every drawn key has a write in flight")

type writeKind uint8

const (
	writePut writeKind = iota
	writeDelete
	// writeConflict is a put whose compare must fail.
	writeConflict
)

// keyAttempt is one compare-and-swap on a claimed key, or one read.
type keyAttempt struct {
	keyIndex    int
	kind        writeKind
	before      keyState
	minRevision int64
}

func (a keyAttempt) getExpectedRevision() int64 {
	if a.kind == writeConflict {
		return staleRevision
	}
	return a.before.revision
}

// beginWrite claims a key, unless it has a write in flight. kind becomes writePut
// where the key's state rules it out.
func (m *model) beginWrite(keyIndex int, kind writeKind) (attempt keyAttempt, isClaimed bool) {
	m.updateState(keyIndex, func(state *keyState) {
		if state.isClaimed {
			return
		}
		if state.hasPendingWrite() || kind == writeDelete && (!state.exists() || state.hasFailedWrite) {
			kind = writePut
		}
		attempt, isClaimed = keyAttempt{keyIndex, kind, *state, m.observedRevision.Load()}, true
		state.isClaimed = true
		switch kind {
		case writePut:
			state.isPutPending = true
		case writeDelete:
			state.isDeletePending = true
			state.deleteCount++
		}
	})
	return attempt, isClaimed
}

// abandonWrite releases the key of a write whose outcome is unknown.
func (m *model) abandonWrite(attempt keyAttempt) {
	m.updateState(attempt.keyIndex, func(state *keyState) { state.isClaimed, state.hasFailedWrite = false, true })
}

// finishWrite checks the response and releases the key. After a wrong response the
// model follows the server where it can, so that one error is reported once.
func (m *model) finishWrite(attempt keyAttempt, response *clientv3.TxnResponse) error {
	check := m.checkFailedCompare
	if response.Succeeded {
		check = m.checkCommit
	}
	current, err := check(attempt, response)
	m.updateState(attempt.keyIndex, func(state *keyState) {
		state.keyVersion = current
		state.isClaimed, state.isPutPending, state.isDeletePending = false, false, false
	})
	if err != nil {
		return fmt.Errorf("write to key %q in state %+v: %w", m.formatKey(attempt.keyIndex), attempt.before, err)
	}
	return nil
}

func (m *model) checkCommit(attempt keyAttempt, response *clientv3.TxnResponse) (keyVersion, error) {
	revision := response.Header.GetRevision()
	current := attempt.before.getSuccessor(revision)
	if attempt.kind == writeDelete {
		current = attempt.before.getSuccessor(0)
	}
	switch {
	case attempt.kind == writeConflict:
		return current, errors.New("a stale compare succeeded")
	case len(response.Responses) != 1:
		return current, fmt.Errorf("%d operation responses, expected 1", len(response.Responses))
	case attempt.kind == writeDelete && response.Responses[0].GetResponseDeleteRange().GetDeleted() != 1:
		return current, fmt.Errorf("response is {%v}, expected 1 deleted key", response.Responses[0])
	}
	return current, m.checkRevision(revision, attempt.minRevision+1)
}

// checkFailedCompare accepts a failure only if the compare was stale on purpose,
// or an earlier write with an unknown outcome has committed.
func (m *model) checkFailedCompare(attempt keyAttempt, response *clientv3.TxnResponse) (keyVersion, error) {
	before := attempt.before
	if len(response.Responses) != 1 || response.Responses[0].GetResponseRange() == nil {
		return before.keyVersion, errors.New("the failure branch returned no range response")
	}
	current := before.keyVersion
	keyValue, err := getOnlyKey(response.Responses[0].GetResponseRange().Kvs)
	if keyValue != nil {
		current, _, err = m.decodeVersion(attempt.keyIndex, keyValue)
	} else if before.exists() {
		current = before.getSuccessor(0)
	}
	if err != nil {
		return current, err
	}
	isExpected := current == before.keyVersion
	if attempt.kind != writeConflict {
		isExpected = current == before.getSuccessor(current.revision) &&
			(current.exists() && before.isPutPending || !current.exists() && before.isDeletePending)
	}
	if !isExpected {
		return current, fmt.Errorf("the compare failed and the key is %+v: a write was lost or repeated, or the compare was evaluated wrongly", current)
	}
	return current, m.checkRevision(response.Header.GetRevision(), attempt.minRevision)
}

func getOnlyKey(keyValues []*mvccpb.KeyValue) (*mvccpb.KeyValue, error) {
	switch len(keyValues) {
	case 0:
		return nil, nil
	case 1:
		return keyValues[0], nil
	}
	return nil, fmt.Errorf("a single-key range returned %d keys", len(keyValues))
}

// beginRandomWrite claims a Zipf-distributed key.
func (w *worker) beginRandomWrite() (keyAttempt, error) {
	config, kind := &w.generator.config, writePut
	if draw := w.random.Float64(); draw < config.DeleteShare {
		kind = writeDelete
	} else if draw < config.DeleteShare+config.ConflictShare {
		kind = writeConflict
	}
	for drawCount := range maxKeyDraws {
		keyIndex := w.drawKeyIndex()
		if drawCount > maxKeyRedraws {
			keyIndex = w.random.IntN(config.KeyCount)
		}
		if attempt, isClaimed := w.generator.model.beginWrite(keyIndex, kind); isClaimed {
			return attempt, nil
		}
	}
	return keyAttempt{}, errNoIdleKey
}

// sendWrite sends the Txn that Kubernetes uses to create, update or delete a key.
func (g *Generator) sendWrite(ctx context.Context, client clientv3.KV, attempt keyAttempt, scheduledAt time.Time) (isCommitted bool, err error) {
	key := g.model.formatKey(attempt.keyIndex)
	var operation clientv3.Op
	if attempt.kind == writeDelete {
		operation = clientv3.OpDelete(key)
	} else {
		buffer := g.takeBuffer()
		defer g.valueBuffers.Put(buffer)
		operation = g.buildPut(buffer, key, attempt.keyIndex, attempt.before.sequence+1, scheduledAt)
	}
	// This equals clientv3.Compare with "=", without its deep copy by reflection.
	isUnchanged := clientv3.ModRevision(key)
	isUnchanged.GetCompare().TargetUnion = &pb.Compare_ModRevision{ModRevision: attempt.getExpectedRevision()}
	sentAt := time.Now()
	response, err := client.Txn(ctx).If(isUnchanged).Then(operation).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		g.model.abandonWrite(attempt)
		return false, err
	}
	if response.Succeeded {
		g.sampleWrite(response.Header.GetRevision(), scheduledAt, sentAt, time.Now())
	}
	g.wrongResponses.add(g.model.finishWrite(attempt, response))
	return response.Succeeded, nil
}

// buildPut appends the value to buffer, which must not be reused before the
// request has completed.
func (g *Generator) buildPut(buffer *[]byte, key string, keyIndex int, sequence uint32, scheduledAt time.Time) clientv3.Op {
	start := len(*buffer)
	*buffer = g.model.values.AppendValue(*buffer, payload.Header{
		KeyIndex: uint32(keyIndex), Sequence: sequence, ScheduledUnixNanos: scheduledAt.UnixNano(),
	})
	put := clientv3.OpPut(key, "")
	put.WithValueBytes((*buffer)[start:])
	return put
}

func (g *Generator) takeBuffer() *[]byte {
	buffer := g.valueBuffers.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	return buffer
}

// resolvePendingWrites repeats each write with an unknown outcome until the
// server answers. Either the repetition or one earlier attempt has then committed.
func (g *Generator) resolvePendingWrites(ctx context.Context) error {
	return RunParallel(ctx, g.config.KeyCount, smallRequestWorkerCount, func(ctx context.Context, keyIndex int) error {
		if !g.model.getState(keyIndex).hasPendingWrite() {
			return nil
		}
		_, err := Retry(ctx, func(ctx context.Context) (bool, error) {
			attempt, _ := g.model.beginWrite(keyIndex, writePut) // No other write is in flight.
			return g.sendWrite(ctx, g.getClient(keyIndex), attempt, time.Now())
		})
		return err
	})
}

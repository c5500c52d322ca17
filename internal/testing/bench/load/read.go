package load

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/payload"
)

// beginRead returns what checkRead needs. It claims nothing.
func (m *model) beginRead(keyIndex int) keyAttempt {
	return keyAttempt{keyIndex: keyIndex, before: m.getState(keyIndex), minRevision: m.observedRevision.Load()}
}

func (g *Generator) sendRead(ctx context.Context, client clientv3.KV, keyIndex int) error {
	attempt := g.model.beginRead(keyIndex)
	response, err := client.Get(ctx, g.model.formatKey(keyIndex), clientv3.WithLimit(1))
	if err == nil {
		g.wrongResponses.add(g.model.checkRead(keyIndex, attempt.before, attempt.minRevision, response))
	}
	return err
}

func (m *model) checkRead(keyIndex int, before keyState, minRevision int64, response *clientv3.GetResponse) error {
	keyValue, err := getOnlyKey(response.Kvs)
	if err != nil {
		return err
	}
	if response.Count != int64(len(response.Kvs)) {
		return fmt.Errorf("key %q: count=%d with %d keys returned", m.formatKey(keyIndex), response.Count, len(response.Kvs))
	}
	if err := m.checkRevision(response.Header.GetRevision(), minRevision); err != nil {
		return err
	}
	return m.checkKey(keyIndex, before, keyValue, response.Header.GetRevision())
}

// listChecker follows one paginated list of the keys in [nextIndex, endIndex).
type listChecker struct {
	model               *model
	nextIndex, endIndex int
	pageSize            int
	minRevision         int64
	// before holds the states of the unread keys at the start of the list.
	before []keyState
	// revision is pinned by the first page, and remainingCount is the count that
	// the next page must report.
	revision, remainingCount int64
	isComplete               bool
}

func (m *model) beginList(firstIndex, endIndex, pageSize int) *listChecker {
	list := &listChecker{model: m, nextIndex: firstIndex, endIndex: endIndex, pageSize: pageSize, before: make([]keyState, endIndex-firstIndex)}
	for i := range list.before {
		list.before[i] = m.getState(firstIndex + i)
	}
	list.minRevision = m.observedRevision.Load()
	return list
}

func (l *listChecker) checkPage(page *clientv3.GetResponse) error {
	if l.revision == 0 {
		l.revision, l.remainingCount = page.Header.GetRevision(), page.Count
		if err := l.model.checkRevision(l.revision, max(l.minRevision, 1)); err != nil {
			return err
		}
	}
	expectedLength := min(l.remainingCount, int64(l.pageSize))
	if page.Count != l.remainingCount || int64(len(page.Kvs)) != expectedLength || page.More != (l.remainingCount > expectedLength) {
		return fmt.Errorf("list page from key %q at revision=%d has count=%d, more=%t and %d keys, expected count=%d and %d keys",
			l.model.formatKey(l.nextIndex), l.revision, page.Count, page.More, len(page.Kvs), l.remainingCount, expectedLength)
	}
	l.remainingCount -= expectedLength
	if err := l.checkKeys(page.Kvs); err != nil {
		return err
	}
	l.isComplete = !page.More
	if l.isComplete {
		return l.checkAbsentUntil(l.endIndex)
	}
	return nil
}

// checkKeys also checks that the skipped keys may be absent.
func (l *listChecker) checkKeys(keyValues []*mvccpb.KeyValue) error {
	for _, keyValue := range keyValues {
		index, err := l.model.parseKey(keyValue.Key, l.nextIndex, l.endIndex)
		if err == nil {
			err = l.checkAbsentUntil(index)
		}
		if err == nil {
			err = l.checkNextKey(keyValue)
		}
		if err != nil {
			return fmt.Errorf("list: %w", err)
		}
	}
	return nil
}

func (l *listChecker) checkAbsentUntil(endIndex int) error {
	for l.nextIndex < endIndex {
		if err := l.checkNextKey(nil); err != nil {
			return err
		}
	}
	return nil
}

func (l *listChecker) checkNextKey(keyValue *mvccpb.KeyValue) error {
	err := l.model.checkKey(l.nextIndex, l.before[0], keyValue, l.revision)
	l.nextIndex, l.before = l.nextIndex+1, l.before[1:]
	return err
}

// sendList reads the keys in [firstIndex, endIndex) in pages at a pinned revision.
func (g *Generator) sendList(ctx context.Context, client clientv3.KV, firstIndex, endIndex, pageSize int) error {
	list := g.model.beginList(firstIndex, endIndex, pageSize)
	for !list.isComplete {
		page, err := client.Get(ctx, g.model.formatKey(list.nextIndex), clientv3.WithRange(g.model.formatKey(endIndex)),
			clientv3.WithLimit(int64(pageSize)), clientv3.WithRev(list.revision))
		if err != nil {
			g.checkCompactedError(ctx, err, list.revision)
			return err
		}
		if err := list.checkPage(page); err != nil {
			g.wrongResponses.add(err)
			break
		}
	}
	return nil
}

// ListKeys reads and checks the first keyCount keys in pages of pageSize.
func (g *Generator) ListKeys(ctx context.Context, keyCount, pageSize int) error {
	return g.sendList(ctx, g.getClient(0), 0, keyCount, pageSize)
}

// ReadKey reads and checks one key.
func (g *Generator) ReadKey(ctx context.Context, keyIndex int) error {
	return g.sendRead(ctx, g.getClient(keyIndex), keyIndex)
}

// StreamKeys reads and checks the first keyCount keys with RangeStream. It pins
// the current revision, because a stream reveals its revision only at its end.
func (g *Generator) StreamKeys(ctx context.Context, keyCount int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, list := g.getClient(0), g.model.beginList(0, keyCount, keyCount)
	firstKey, endKey := g.GetKeyRange(keyCount)
	current, err := client.Get(ctx, firstKey, clientv3.WithCountOnly())
	if err != nil {
		return err
	}
	list.revision = current.Header.GetRevision()
	chunks, err := client.GetStream(ctx, firstKey, clientv3.WithRange(endKey), clientv3.WithRev(list.revision))
	if err != nil {
		return err
	}
	var receivedCount, reportedCount int64
	var checkErr error
	for chunk := range chunks {
		if err := chunk.Err(); err != nil {
			return err
		}
		if checkErr == nil {
			checkErr = list.checkKeys(chunk.Kvs)
		}
		receivedCount, reportedCount = receivedCount+int64(len(chunk.Kvs)), chunk.Count
	}
	if checkErr == nil {
		checkErr = list.checkAbsentUntil(keyCount)
	}
	if checkErr == nil && receivedCount != reportedCount {
		checkErr = fmt.Errorf("RangeStream returned %d keys with count=%d", receivedCount, reportedCount)
	}
	g.wrongResponses.add(checkErr)
	return nil
}

// GetKeyRange returns the range that holds the first keyCount keys.
func (g *Generator) GetKeyRange(keyCount int) (firstKey, endKey string) {
	return g.model.formatKey(0), g.model.formatKey(keyCount)
}

// GetValues returns the source of the data set's values.
func (g *Generator) GetValues() *payload.Source { return g.model.values }

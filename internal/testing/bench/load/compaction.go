package load

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
)

// compactionKey holds the revision of a compaction from before it is requested,
// so that every generator of a cluster can recognize a false 'compacted'.
const compactionKey = "/steadykv-bench/compact-revision"

func (g *Generator) compactPeriodically(ctx context.Context) {
	revision := g.model.observedRevision.Load()
	for wait.Sleep(ctx, g.config.CompactionInterval) == nil {
		nextRevision := g.model.observedRevision.Load()
		if err := g.Compact(ctx, revision); err != nil && ctx.Err() == nil {
			g.Logf("%v", err)
		}
		revision = nextRevision
	}
}

// Compact discards the history before revision.
func (g *Generator) Compact(ctx context.Context, revision int64) error {
	g.Logf("compacting at revision %d", revision)
	// Zero padding makes the byte order of the values their numeric order.
	client, value := g.getClient(0), fmt.Sprintf("%019d", revision)
	_, err := Retry(ctx, func(ctx context.Context) (*clientv3.CompactResponse, error) {
		_, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value(compactionKey), ">", value)).
			Else(clientv3.OpPut(compactionKey, value)).Commit()
		if err != nil {
			return nil, err
		}
		return client.Compact(ctx, revision)
	})
	if err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("compact at revision=%d: %w", revision, err)
	}
	return nil
}

func (g *Generator) checkCompactedError(ctx context.Context, err error, requestedRevision int64) {
	if errors.Is(err, rpctypes.ErrCompacted) {
		g.checkCompacted(ctx, requestedRevision)
	}
}

// checkCompacted reports a 'compacted' answer for a revision that no generator
// has compacted. If the record cannot be read, there is no health status.
func (g *Generator) checkCompacted(ctx context.Context, requestedRevision int64) {
	if requestedRevision < g.compactedRevision.Load() {
		return
	}
	response, err := Retry(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		return g.getClient(0).Get(ctx, compactionKey)
	})
	if err != nil {
		return
	}
	for _, keyValue := range response.Kvs {
		revision, _ := strconv.ParseInt(string(keyValue.Value), 10, 64) // An invalid record counts as no compaction.
		raiseTo(&g.compactedRevision, revision)
	}
	if compactedRevision := g.compactedRevision.Load(); requestedRevision >= compactedRevision {
		g.wrongResponses.add(fmt.Errorf("false 'compacted' for revision=%d: the highest requested compaction is at %d",
			requestedRevision, compactedRevision))
	}
}

// checkCompactedLater is checkCompacted for a caller that must not block. A check of a higher revision covers a lower one.
func (g *Generator) checkCompactedLater(requestedRevision int64) {
	if raiseTo(&g.uncheckedRevision, requestedRevision) < requestedRevision {
		g.startBackground(func(ctx context.Context) { g.checkCompacted(ctx, requestedRevision) })
	}
}

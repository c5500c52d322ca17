package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/watch/resume"
)

// maxIdleLookups bounds the rounds of calls to the holders for one watch. Without auth, there is a lookup for each user.
const maxIdleLookups = 16

// lookUpIdleRecord gets the record without which the watch of request would end as compacted. A stream
// stops asking once it has waited for idleExchangeTimeout in vain, since its watches are created one by one.
func (w *watchSession) lookUpIdleRecord(request *pb.WatchCreateRequest) {
	c, isMemberCall := w.call.(*call)
	if !isMemberCall || w.failedLookupDuration >= idleExchangeTimeout {
		return
	}
	lookups, isMissing := w.stream.FindMissingIdleRecord(request)
	if !isMissing {
		return
	}
	startTime := time.Now()
	for _, lookup := range lookups[:min(len(lookups), maxIdleLookups)] {
		if c.server.idleExchange.findRecord(c.ctx, lookup) {
			return
		}
		if time.Since(startTime) >= 2*idleExchangeTimeout {
			break
		}
	}
	w.failedLookupDuration += time.Since(startTime)
}

// findRecord asks the holders, and reports whether this member then has the record of lookup.
func (x *idleExchange) findRecord(ctx context.Context, lookup resume.Lookup) bool {
	ctx, cancel := context.WithTimeout(ctx, idleExchangeTimeout)
	defer cancel()
	records, request := x.getRecords(), resume.AppendLookup([]byte{idleRequestLookup}, lookup)
	visitMembers(ctx, x.listHolders(), func(ctx context.Context, id uint64) bool {
		if id == x.reader.GetView().ID {
			x.collectRecord(ctx, lookup)
		} else if neighbors, err := x.callPeer(ctx, id, request); err == nil {
			_ = records.ImportRecords(neighbors) // An invalid answer is like none.
		}
		return records.Has(lookup)
	})
	wait.ForSignal(ctx, x.fileLoaded)
	return records.Has(lookup)
}

// collectRecord makes a holder fetch from its peers until it has the record of lookup, whose announcement may be late.
func (x *idleExchange) collectRecord(ctx context.Context, lookup resume.Lookup) {
	wait.ForSignal(ctx, x.fileLoaded)
	if records := x.getRecords(); !records.Has(lookup) {
		visitMembers(ctx, x.listPeers(), func(ctx context.Context, id uint64) bool {
			return x.fetchRecords(ctx, id) == nil && records.Has(lookup)
		})
	}
}

func (x *idleExchange) respondToLookup(request []byte) ([]byte, error) {
	lookup, err := resume.DecodeLookup(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), idleExchangeTimeout)
	defer cancel()
	x.collectRecord(ctx, lookup)
	return x.getRecords().EncodeNeighbors(lookup.Key), nil
}

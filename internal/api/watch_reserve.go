package api

import (
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/watch"
)

const (
	// watchReserveDuration exceeds gRPC's longest backoff and the rebalancing that follows a peer's return.
	watchReserveDuration = 3 * time.Minute
	// peerLossDetectionTimeout exceeds the time after which a dead peer counts as unresponsive.
	peerLossDetectionTimeout = 2 * time.Second
)

// watchReserve decides when a member admits the watches of its peers beyond its own budget.
type watchReserve struct {
	// maxServingCount is the most peers that have served at once, and are still members.
	maxServingCount int
	closeTime       time.Time
}

// recordPeers reports whether the reserve is open, given that servingCount of peerCount peers serve.
func (r *watchReserve) recordPeers(now time.Time, servingCount, peerCount int) (isOpen bool) {
	if servingCount < r.maxServingCount {
		r.closeTime = now.Add(watchReserveDuration)
	}
	r.maxServingCount = max(servingCount, min(r.maxServingCount, peerCount))
	return now.Before(r.closeTime)
}

func (v *supervisor) updateWatchReserve(now time.Time, servingCount int) {
	if hub, configuration := v.server.reader.Watches(), v.server.reader.GetConfiguration(); hub != nil && configuration != nil {
		hub.SetReserveOpen(v.watchReserve.recordPeers(now, servingCount, len(configuration.Members)-1))
	}
}

// mayWaitForWatchMemory is true on a new stream, because a client notices the death of a peer before this member does.
func (c *call) mayWaitForWatchMemory(request *pb.WatchCreateRequest) bool {
	return request.StartRevision > 0 && time.Since(c.startTime) < peerLossDetectionTimeout && c.ctx.Err() == nil
}

// waitForWatchMemory reserves nothing, so another stream may take the memory first.
func (c *call) waitForWatchMemory(stream *watch.Stream, request *pb.WatchCreateRequest) {
	_ = wait.Until(c.ctx, peerLossDetectionTimeout-time.Since(c.startTime), "the watch fits", func() bool { return stream.HasMemoryFor(request) })
}

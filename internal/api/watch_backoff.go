package api

import (
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api/serving"
)

const (
	// The rejection of a stream that keeps returning is delayed by watchBackoffFactor times its age, up to maxRejectionDelay.
	watchBackoffFactor = 4
	maxRejectionDelay  = 2 * time.Second
	// maxRejectedWatches bounds the requests that a connection remembers.
	maxRejectedWatches = 8
)

type rejectedWatch struct {
	requestHash uint64
	firstTime   time.Time
}

// rejectedWatches has the first requests of a connection's recently rejected watch streams.
type rejectedWatches struct {
	mutex   sync.Mutex
	watches []rejectedWatch
}

// recordRejection returns the time since the first rejection of the request with requestHash after idleTime.
func (r *rejectedWatches) recordRejection(requestHash uint64, idleTime, now time.Time) (age time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.watches = slices.DeleteFunc(r.watches, func(w rejectedWatch) bool { return w.firstTime.Before(idleTime) })
	if index := slices.IndexFunc(r.watches, func(w rejectedWatch) bool { return w.requestHash == requestHash }); index >= 0 {
		return now.Sub(r.watches[index].firstTime)
	}
	if len(r.watches) < maxRejectedWatches {
		r.watches = append(r.watches, rejectedWatch{requestHash, now})
	}
	return 0
}

// delayReturningWatch consumes the first request of a watch stream that a blocked member rejects, and reports whether it has delayed that.
// clientv3 has almost no backoff of its own. A stream that returns with the same start revision has been served by no endpoint, unless
// a login, another call or a balancer has selected this member again. The trials of a fleet, and `no leader`, need prompt returns.
func delayReturningWatch(c *call, now time.Time) bool {
	conn, state := c.connection, c.server.routes.state.Load()
	if serving.GetToken(c.ctx) != "" || serving.RequiresLeader(c.ctx) || getHold(c, state).group != nil || conn.MayReachOtherServer() {
		return false
	}
	var message encodedMessage
	if c.receiveEncoded(&message) != nil {
		return false
	}
	var request pb.WatchRequest
	isResumed := decodeRequest(message.buffer.ReadOnlyData(), &request) == nil && request.GetCreateRequest().GetStartRevision() > 0
	requestHash := hashRequest(c.method.fullName, message.buffer.ReadOnlyData())
	message.buffer.Free()
	if !isResumed {
		return false
	}
	idleTime := conn.GetLastRequestTime()
	if state.blockedTime.After(idleTime) {
		idleTime = state.blockedTime
	}
	age := conn.rejectedWatches.recordRejection(requestHash, idleTime, now)
	if age < minRetryInterval {
		return false
	}
	select {
	case <-time.After(min(watchBackoffFactor*age, maxRejectionDelay)):
	case <-state.changed:
	case <-c.ctx.Done():
	}
	return true
}

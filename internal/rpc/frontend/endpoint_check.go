package frontend

import (
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// checkTurnDuration is one server's turn to start endpoint checks. It uses only the first half, so
	// that no read is rejected twice. The odd value avoids a fixed phase to periodic reads.
	checkTurnDuration = 430 * time.Millisecond
	checksPerSecond   = 100
	// maxCheckCount bounds the checks of a connection, to which a busy client's retry may return by chance.
	maxCheckCount = 4
)

// endpointCheck finds out before a fault whether a client has another endpoint, which the census
// cannot tell for one of several on an address. The server rejects one read with REFUSED_STREAM.
// grpc-go repeats that at once on its next endpoint, without an error or a log line.
// See journal/other-clients.md.
type endpointCheck struct {
	// current is nil except during a check.
	current atomic.Pointer[rejectedRead]
	// count is the number of finished checks, or maxCheckCount if no more are needed.
	count atomic.Int32
	// hasReturned and hasLeft say where the last rejected read was repeated.
	hasReturned, hasLeft atomic.Bool
}

// rejectedRead records the arrivals of a request after its rejection.
type rejectedRead struct {
	hash          uint64
	rejectionTime time.Time

	mutex        sync.Mutex
	arrivalCount int
	arrivalTime  time.Time
}

// checkTurn is the position of a server among all.
type checkTurn struct{ index, serverCount atomic.Int64 }

// SetCheckTurn lets this server start endpoint checks in turn index of serverCount. A serverCount of 0 stops them.
func (f *Frontend) SetCheckTurn(index, serverCount int) {
	f.checkTurn.index.Store(int64(index))
	f.checkTurn.serverCount.Store(int64(serverCount))
}

func (t *checkTurn) includesTime(now time.Time) bool {
	serverCount := t.serverCount.Load()
	return serverCount > 0 && now.UnixNano()/int64(checkTurnDuration/2)%(2*serverCount) == 2*t.index.Load() //nolint:forbidigo // Servers share no other clock. After a step, clientv3 repeats a read that two refuse.
}

// CheckEndpoints takes the request of each read. It returns true if it has called reject, which must send REFUSED_STREAM.
func (c *Connection) CheckEndpoints(request []byte, reject func()) (isRejected bool) {
	f, check := c.frontend, &c.client.check
	if c.getClientKind() != ClientRetrying || check.count.Load() >= maxCheckCount {
		return false
	}
	now := time.Now()
	if read := check.current.Load(); read != nil {
		read.recordRequest(now, xxhash.Sum64(request))
		return false
	}
	if !f.checkTurn.includesTime(now) || !c.hasAddressOnPeer() || c.IsDraining() || !f.checkLimiter.Allow() {
		return false
	}
	if !c.namesThisServer() {
		check.count.Store(maxCheckCount) // A balancer would not pass on the rejection.
		return false
	}
	read := &rejectedRead{hash: xxhash.Sum64(request), rejectionTime: now}
	if !check.current.CompareAndSwap(nil, read) {
		return false
	}
	reject()
	c.waitForRetry(func() { check.finishCheck(read, time.Now()) })
	return true
}

func (c *Connection) namesThisServer() bool {
	authority, _ := c.grpc.GetAuthority()
	named, local := url.URL{Host: authority}, url.URL{Host: c.listener.getSocket().Addr().String()}
	isLoopback := c.getSource().IsLoopback() && !isName(authority) && named.Port() == local.Port()
	return isLoopback || authority == local.Host || isEndpointOfOneServer(c.frontend.config.ListEndpoints(), authority)
}

func (r *rejectedRead) recordRequest(now time.Time, hash uint64) {
	if hash == r.hash {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.arrivalCount, r.arrivalTime = r.arrivalCount+1, now
	}
}

// finishCheck takes only a single, prompt arrival for the retry. Others are new reads of the same key.
func (e *endpointCheck) finishCheck(read *rejectedRead, now time.Time) {
	read.mutex.Lock()
	defer read.mutex.Unlock()
	isPrompt := read.arrivalTime.Sub(read.rejectionTime) < now.Sub(read.rejectionTime)/2
	e.hasReturned.Store(read.arrivalCount == 1 && (isPrompt || e.hasReturned.Load()))
	e.count.Add(1)
	if read.arrivalCount == 0 {
		e.hasLeft.Store(true)
		e.count.Store(maxCheckCount)
	}
	e.current.Store(nil)
}

package frontend

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// ClientKind is what the first call of a connection says about its client.
type ClientKind uint32

const (
	// clientUnknown has made no call, which is usual for one of several endpoints.
	clientUnknown ClientKind = iota
	// ClientRetrying is clientv3: it repeats redirected calls and resumes streams on its next endpoint.
	ClientRetrying
	// ClientOther is another gRPC library, or has asked about this very server, as for its status.
	ClientOther
)

// client is the evidence about whether a connection's client has another endpoint.
type client struct {
	keys  clientKeys
	kind  atomic.Uint32
	check endpointCheck
	// probe is set from the start of a probe until the connection passes it.
	probe atomic.Pointer[probe]
	// hasReturnedRequest is set by a request that an earlier probe redirected.
	hasReturnedRequest atomic.Bool
	isSingleEndpoint   atomic.Bool
	// isProxy is set by RecordProxyCall.
	isProxy atomic.Bool
	// hasStream is set by the first watch or keepalive stream.
	hasStream atomic.Bool
	// hasRenewed is set by RecordRenewal.
	hasRenewed atomic.Bool
	// lastRequestTime is the time of the latest RecordRequest, as an offset from clockOrigin.
	lastRequestTime atomic.Int64
	// redirect is the redirected request whose return is awaited, or nil.
	redirect atomic.Pointer[awaitedRequest]
}

type awaitedRequest struct{ hash uint64 }

func (c *Connection) getClientKind() ClientKind { return ClientKind(c.client.kind.Load()) }

// NeedsClientKind reports whether SetClientKind has yet to be called on a gRPC connection.
func (c *Connection) NeedsClientKind() bool {
	return c.frontend != nil && c.getClientKind() == clientUnknown
}

// SetClientKind records the kind of the first call. Later calls have no effect.
func (c *Connection) SetClientKind(kind ClientKind) {
	if c.client.kind.CompareAndSwap(uint32(clientUnknown), uint32(kind)) {
		// addConnection sets grpc under the mutex.
		c.frontend.mutex.Lock()
		served := c.grpc
		c.frontend.mutex.Unlock()
		authority, _ := served.GetAuthority()
		c.frontend.connectionCounts.addAuthority(c, authority)
	}
}

// RecordGatewayCall notes a call of a JSON client, which fails if a connection is rejected.
func (c *Connection) RecordGatewayCall(now time.Time) { c.listener.gatewayTime.Store(&now) }

// RecordProxyCall notes that the client is a proxy or the Go package, which chooses its servers itself and has no backoff of gRPC.
func (c *Connection) RecordProxyCall() { c.client.isProxy.Store(true) }

// SetSingleEndpoint says whether the client's redirected calls return on this connection.
func (c *Connection) SetSingleEndpoint(isSingle bool) { c.client.isSingleEndpoint.Store(isSingle) }

// RecordStream notes the start of a watch or keepalive stream.
func (c *Connection) RecordStream() { c.client.hasStream.Store(true) }

// RecordRequest notes the arrival of the only request of a call.
func (c *Connection) RecordRequest(now time.Time, request []byte) {
	c.client.lastRequestTime.Store(int64(now.Sub(clockOrigin)))
	if t := c.client.probe.Load(); t != nil {
		t.recordRequest(c, xxhash.Sum64(request))
	} else if awaited := c.client.redirect.Load(); awaited != nil && awaited.hash == xxhash.Sum64(request) {
		c.client.redirect.CompareAndSwap(awaited, nil)
	}
}

// GetLastRequestTime returns the time of the latest RecordRequest, or the start of the process.
func (c *Connection) GetLastRequestTime() time.Time {
	return clockOrigin.Add(time.Duration(c.client.lastRequestTime.Load()))
}

// RecordRedirect notes that a ClientRetrying was told to repeat request. During a drain, a request
// that does not return proves that the client has another endpoint, and the connection is drained.
// The response to a ping, not a timeout, ends the wait, so a slow link does not pass for that proof.
func (c *Connection) RecordRedirect(request []byte) {
	if c.frontend == nil || c.client.redirect.Load() != nil {
		return
	}
	d := c.frontend.drain.Load()
	if d == nil {
		return
	}
	awaited := &awaitedRequest{xxhash.Sum64(request)}
	if !c.client.redirect.CompareAndSwap(nil, awaited) {
		return
	}
	if t := c.client.probe.Load(); t != nil {
		t.recordRedirect(awaited.hash)
		return
	}
	finish := func() {
		if c.client.redirect.CompareAndSwap(awaited, nil) && !c.client.isSingleEndpoint.Load() {
			d.drainProvenConnection(c)
		}
	}
	c.waitForRetry(finish)
	// Under heavy loss a busy connection falls behind for good, and the response waits in that backlog.
	time.AfterFunc(d.timing.proofTimeout, func() {
		if c.hasLostPackets() && c.HasAlternative() {
			finish()
		}
	})
}

// waitForRetry calls finish once a call that fails now would have arrived again. It does not block.
func (c *Connection) waitForRetry(finish func()) {
	// The first ping waits for the delivery of the failure, from which the client's backoff counts.
	c.grpc.Ping(func() {
		sleepInSteps(c.frontend.timing.retryDelay)
		c.grpc.Ping(func() {
			// The handler of a retry that has preceded the response may not have run yet.
			sleepInSteps(c.frontend.timing.probeDuration)
			finish()
		})
	})
}

// sleepInSteps lets the runnable goroutines run even if a pause of the process takes all of duration.
func sleepInSteps(duration time.Duration) {
	const stepCount = 3
	for range stepCount {
		time.Sleep(duration / stepCount)
	}
}

// HasAlternative reports whether the client is presumed to have a connection to a peer that serves now.
func (c *Connection) HasAlternative() bool {
	return c.frontend != nil && c.hasAlternativeWith(c.countByCertificate())
}

// hasAlternativeWith takes the result of countByCertificate.
func (c *Connection) hasAlternativeWith(counts connectionCounts) bool {
	if c.getClientKind() == ClientOther || c.client.isSingleEndpoint.Load() || c.client.check.hasReturned.Load() {
		return false
	}
	// Without a check, a serving peer must have connections for most of those with the address and certificate of c.
	return 2*counts.peer > counts.local || counts.peer > 0 && c.client.check.hasLeft.Load()
}

func (c *Connection) hasAddressOnPeer() bool {
	connectionCounts := c.frontend.connectionCounts
	return connectionCounts.countConnections(connectionCounts.computeKey(c.getSource(), "")).peer > 0
}

// NeedsRedirect reports whether the current drain gains from the redirect of a call that could be answered at once.
// A redirect crosses a faulty link sooner than a response, and shows whether the client has an alternative.
func (c *Connection) NeedsRedirect() bool {
	if !c.IsPolled() {
		return false
	}
	d := c.frontend.drain.Load()
	return d != nil && !d.isStarved || c.IsDraining() || c.IsProbed() || !c.client.check.hasLeft.Load() && c.hasAddressOnPeer()
}

// IsLeavingStarvedServer reports whether the client has an alternative, and the process lacks the CPU time even to start its calls.
func (c *Connection) IsLeavingStarvedServer() bool {
	if !c.IsDraining() || c.IsProbed() {
		return false
	}
	d := c.frontend.drain.Load()
	return d != nil && d.isStarved
}

// HasNoAlternative reports whether all endpoint checks have found that.
func (c *Connection) HasNoAlternative() bool {
	return c.client.check.hasReturned.Load() && c.client.check.count.Load() >= maxCheckCount
}

// IsProbed reports whether a drain has admitted the connection for a moment.
func (c *Connection) IsProbed() bool { return c.client.probe.Load() != nil }

// MustKeepStream reports whether a stream that crossed the GOAWAY of a probe stays. A client without
// an alternative opens a watch again in time for the extended probe, but a keepalive stream too late.
func (c *Connection) MustKeepStream(isWatch bool) bool {
	t := c.client.probe.Load()
	return t != nil && (!isWatch || t.hasExcess)
}

// HasWaitedInHold reports whether a redirected call has waited for this connection, which
// shows that the client had no other endpoint.
func (c *Connection) HasWaitedInHold() bool {
	return c.client.hasReturnedRequest.Load() && c.IsProbed()
}

package frontend

import (
	"slices"
	"time"
)

// maxVerifiedCount is the number of connections of one address whose follow-up
// probes all begin before a redirected call times out.
const maxVerifiedCount = 512

// probeKind says why a held connection is admitted.
type probeKind uint8

const (
	probeNone probeKind = iota
	// probeRegular ends a hold of the usual duration.
	probeRegular
	// probeFollowUp shows whether a call that the last probe redirected has waited for this server.
	probeFollowUp
	// probeExtended follows a probe whose GOAWAY crossed the call of a waiting client. It lasts for a
	// round trip, during which the other clients of the address send their calls here too.
	probeExtended
	probeKindCount
)

// probe admits a held connection for a moment. A client without an alternative has calls or
// streams waiting, which it sends at once, and its connection stays. Any other gets a GOAWAY,
// and reconnects without backoff because its attempt succeeded.
type probe struct {
	drain *drain
	key   clientKey
	kind  probeKind
	// acceptsAnyCall takes a call for a waiting one, although a busy client sends one by chance.
	acceptsAnyCall bool
	// hasExcess means that the address probably has a client without an alternative.
	hasExcess bool
	// released is that of the preceding hold.
	released <-chan struct{}
}

// abort follows a failed handshake, after which the client connects again.
func (t *probe) abort() { t.drain.holds.expectConnection(t.key, probeNone) }

func (t *probe) serve(conn *Connection) {
	d := t.drain
	conn.client.probe.Store(t)
	// The client sends its calls here until the GOAWAY arrives, and a lossy handshake leaves a timeout of seconds.
	limitRetransmissionBackoff(conn.socket.raw)
	handshakeBytes := conn.socket.writtenBytes.Load()
	d.frontend.serveGRPC(conn)
	// The probe counts from the write of the preface, which a starved process delays.
	for conn.socket.writtenBytes.Load() == handshakeBytes && !conn.IsClosed() {
		time.Sleep(d.timing.probeDuration / 10)
	}
	time.Sleep(d.timing.probeDuration)
	// A preface that is overdue was lost, and its retransmission would arrive together with the GOAWAY.
	if sample, _ := readLinkSample(conn.socket.raw); sample.minRoundTrip < d.timing.probeDuration && sample.acknowledgedBytes <= handshakeBytes {
		for ok := true; ok && sample.acknowledgedBytes <= handshakeBytes && d.ctx.Err() == nil; time.Sleep(d.timing.probeDuration) {
			sample, ok = readLinkSample(conn.socket.raw)
		}
	}
	switch {
	case d.hasResumed.Load() && d.frontend.CountHeldConnections() <= maxBurstConnections:
		// A busy client reads the preface late, so probeDuration counts from its first response.
		conn.grpc.Ping(func() {
			time.Sleep(d.timing.probeDuration)
			conn.grpc.Ping(func() { t.finish(conn) })
		})
	case t.kind == probeExtended:
		conn.grpc.Ping(func() { t.finish(conn) })
	default:
		t.finish(conn)
	}
}

func (t *probe) finish(conn *Connection) {
	holds, timing := &t.drain.holds, &t.drain.timing
	// The handler of a call that has arrived can be late. The bound counts wake-ups, so that a pause does not exhaust it.
	for count := timing.retryDelay / timing.probeDuration; count > 0 && t.hasExcess && !t.acceptsAnyCall && hasUndecidedCall(conn); count-- {
		time.Sleep(timing.probeDuration)
	}
	if _, hasCall := conn.grpc.GetAuthority(); hasCall && t.acceptsAnyCall || t.isClientWaiting(conn) || t.isReleased() {
		conn.client.probe.Store(nil)
		conn.client.redirect.Store(nil)
		holds.recordProbe(t.key, conn.client.hasStream.Load())
		return
	}
	holds.expectConnection(t.key, t.kind)
	conn.grpc.Ping(func() {
		// The handlers of the calls that crossed the GOAWAY start meanwhile.
		time.Sleep(t.drain.timing.probeDuration)
		hasIncompleteRequest := conn.getClientKind() == ClientRetrying && conn.client.lastRequestTime.Load() == 0
		if hasIncompleteRequest && t.hasExcess || t.isClientWaiting(conn) {
			holds.update(t.key, func(address *heldAddress) { address.missTime = time.Now() })
		}
		holds.recordProbe(t.key, conn.client.hasStream.Load())
	})
	// The calls of a busy client can saturate the link, and would time out behind the usual ping.
	conn.markDraining()
	if t.hasExcess {
		conn.grpc.Drain()
	} else {
		conn.grpc.DrainPromptly(t.drain.limitPingTimeout(promptPingTimeout))
	}
}

// isReleased reports whether the connection stays, whatever the probe shows.
func (t *probe) isReleased() bool {
	select {
	case <-t.released:
		return true
	default:
		return t.drain.ctx.Err() != nil
	}
}

// hasUndecidedCall reports whether conn has a call that may still be redirected.
func hasUndecidedCall(conn *Connection) bool {
	_, hasCall := conn.grpc.GetAuthority()
	client := &conn.client
	return hasCall && conn.getClientKind() != ClientOther && client.redirect.Load() == nil && !client.hasStream.Load() && !client.hasReturnedRequest.Load()
}

func (t *probe) isClientWaiting(conn *Connection) bool {
	if _, hasCall := conn.grpc.GetAuthority(); !hasCall || conn.getClientKind() != ClientRetrying {
		return hasCall && (t.hasExcess || conn.getClientKind() == ClientOther)
	}
	client := &conn.client
	// A call that was not redirected cannot be verified.
	isUnverified := client.lastRequestTime.Load() != 0 && client.redirect.Load() == nil
	return isUnverified && t.hasExcess || client.hasStream.Load() || client.hasReturnedRequest.Load() || t.drain.isIndirect(conn)
}

func (t *probe) recordRequest(conn *Connection, hash uint64) {
	if t.kind == probeRegular {
		return
	}
	t.drain.holds.update(t.key, func(address *heldAddress) {
		if slices.Contains(address.redirectedHashes, hash) {
			conn.client.hasReturnedRequest.Store(true)
		}
	})
}

func (t *probe) recordRedirect(hash uint64) {
	t.drain.holds.update(t.key, func(address *heldAddress) {
		// Separate reads of a popular key have one hash, so old hashes would match by chance.
		if t.kind == probeRegular && time.Since(address.redirectTime) > t.drain.timing.firstHold {
			address.redirectedHashes = nil
		}
		if len(address.redirectedHashes) < maxVerifiedCount && t.kind == probeRegular && !t.acceptsAnyCall {
			address.redirectTime, address.redirectedHashes = time.Now(), append(address.redirectedHashes, hash)
		}
	})
}

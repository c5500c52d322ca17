package api

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// A call counts on the member that its client is connected to, also if a peer serves it.
// A rejected call counts with the cost of serving it, or the rejection of a flood would hide it behind the usual load.

// Costs in the unit of fairness.Class.Cost, besides one for each byte.
const (
	// messageCost is that of a message on a stream, and of a rejected call about whose request nothing is known.
	messageCost    = 256
	scannedKeyCost = 16
)

// A connection's queuedCall is replaced after queuedCallInterval, and ignored after queuedCallLifetime.
const queuedCallInterval, queuedCallLifetime = 20 * time.Millisecond, 5 * time.Second

func (c *call) getUser() string { return c.server.getUser(c.ctx) }

// getUser returns the user that the credentials in ctx prove to this member, or an empty string.
func (s *Server) getUser(ctx context.Context) string {
	machine := s.reader.Machine()
	if machine == nil || !machine.Auth().IsEnabled() {
		return ""
	}
	identity, _ := s.authorizer.identify(ctx, machine.Auth())
	return identity.Name
}

// getClient takes the request of a JSON client with one request from a, which may be nil.
func (c *call) getClient(a *callAdmission) (client load.Client) {
	switch {
	case c.connection != nil:
		if address, isTCP := c.connection.RemoteAddr().(*net.TCPAddr); isTCP {
			client.Peer = netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port))
		}
	case c.gatewayStream != nil:
		client.Peer = parseSource(c.gatewayStream.ClientAddress)
	case a != nil && a.gatewayRequest != nil:
		client.Peer = parseSource(a.gatewayRequest.ClientAddress)
	}
	if text, isDeclared := grpcserver.GetMetadata(c.ctx).Lookup(requestid.ClientAddressKey); isDeclared {
		declared := parseSource(text)
		// A zone is text of any length.
		client.Declared = netip.AddrPortFrom(declared.Addr().WithZone(""), declared.Port())
	}
	return client
}

func (c *call) newLoadEvent(key []byte, user string, client load.Client, counts load.Counts) load.Event {
	return load.Event{
		Counts: counts, Method: c.method.stream.StreamName, Client: client,
		Key: string(key[:min(len(key), load.MaxNameBytes)]), User: strings.Clone(user[:min(len(user), load.MaxNameBytes)]),
	}
}

func countCall(receivedBytes, sentBytes int64, err error) load.Counts {
	counts := load.Counts{Calls: 1, ReceivedBytes: float64(receivedBytes), SentBytes: float64(sentBytes)}
	if status.Code(err) == codes.ResourceExhausted {
		counts.ShedCalls = 1
	}
	return counts
}

// sampleCall follows a call with one request that has ended with err.
func (a *callAdmission) sampleCall(err error) {
	c, sentBytes := a.call, a.call.sentBytes.Load()
	rejectedCount := c.getRejectedCount()
	draw, isSampled := c.server.sampler.Draw((1+rejectedCount)*a.fairCall.Cost + sentBytes + scannedKeyCost*int64(a.scannedKeyCount))
	if isSampled && !c.isForwarded() {
		counts := countCall(a.requestBytes, sentBytes, err)
		counts.Calls += float64(rejectedCount)
		counts.ShedCalls += float64(rejectedCount)
		c.server.sampler.Add(draw, c.newLoadEvent(a.fairCall.Key, c.getUser(), c.getClient(a), counts))
	}
}

// getRejectedCount returns the value of requestid.RejectedCountKey, or 0.
func (c *call) getRejectedCount() int64 {
	text, isDeclared := grpcserver.GetMetadata(c.ctx).Lookup(requestid.RejectedCountKey)
	if !isDeclared {
		return 0
	}
	count, _ := strconv.ParseInt(text, 10, 64)
	return min(max(count, 0), requestid.MaxRejectedCount)
}

// queuedCall stands for the calls of the same connection and method that are rejected before their requests are read.
type queuedCall struct {
	method      *method
	key         []byte
	cost        int64
	arrivalTime time.Time
}

// recordQueuedCall follows the addition of a call to the gate's queue.
func (a *callAdmission) recordQueuedCall() {
	conn, key := a.call.connection, a.fairCall.Key
	if conn == nil {
		return
	}
	if previous := conn.queuedCall.Load(); previous == nil || a.record.arrivalTime.Sub(previous.arrivalTime) > queuedCallInterval {
		conn.queuedCall.Store(&queuedCall{a.call.method, bytes.Clone(key[:min(len(key), load.MaxNameBytes)]), a.fairCall.Cost, a.record.arrivalTime})
	}
}

// estimateRequest returns the key and the cost of a call whose request was not read.
func (c *call) estimateRequest() (key []byte, cost int64) {
	if c.connection != nil {
		if queued := c.connection.queuedCall.Load(); queued != nil && queued.method == c.method && time.Since(queued.arrivalTime) < queuedCallLifetime {
			return queued.key, queued.cost
		}
	}
	return nil, messageCost
}

// sampleRejections follows callCount calls like c that have ended with err before their requests were read.
func (c *call) sampleRejections(err error, callCount int) {
	key, cost := c.estimateRequest()
	if draw, isSampled := c.server.sampler.Draw(cost * int64(callCount)); isSampled && c.origin != originPeer {
		counts := countCall(0, 0, err)
		counts.Calls, counts.ShedCalls = float64(callCount), counts.ShedCalls*float64(callCount)
		c.server.sampler.Add(draw, c.newLoadEvent(key, c.getUser(), c.getClient(nil), counts))
	}
}

// sampleStreamRequest takes a request of a watch or keepalive stream.
func (c *call) sampleStreamRequest(request []byte) {
	const createRequestField, keyField = 1, 1
	draw, isSampled := c.server.sampler.Draw(messageCost + int64(len(request)))
	if isSampled && !c.isForwarded() {
		key := wire.FindField(request, createRequestField, keyField).Bytes
		c.server.sampler.Add(draw, c.newLoadEvent(key, c.streamUser, c.getClient(nil), countCall(int64(len(request)), 0, nil)))
	}
}

// sampleStreamResponse takes a response of a watch or keepalive stream.
func (c *call) sampleStreamResponse(body mem.BufferSlice) {
	draw, isSampled := c.server.sampler.Draw(messageCost + int64(body.Len()))
	if !isSampled || c.isForwarded() {
		return
	}
	var scanner load.EventScanner
	for _, buffer := range body {
		_, _ = scanner.Write(buffer.ReadOnlyData())
	}
	c.addStreamResponse(draw, &scanner, body.Len())
}

// sendSampledFrom is grpcserver.Call.SendFrom for a watch response.
func (c *call) sendSampledFrom(body io.Reader, byteCount int) error {
	draw, isSampled := c.server.sampler.Draw(messageCost + int64(byteCount))
	if !isSampled || c.isForwarded() {
		return c.Call.SendFrom(body, byteCount)
	}
	scanner := new(load.EventScanner)
	err := c.Call.SendFrom(io.TeeReader(body, scanner), byteCount)
	if err == nil {
		c.addStreamResponse(draw, scanner, byteCount)
	}
	return err
}

// addStreamResponse attributes all events of a response to the key of the first.
func (c *call) addStreamResponse(draw load.Draw, scanner *load.EventScanner, byteCount int) {
	counts := load.Counts{SentBytes: float64(byteCount), WatchEvents: float64(scanner.EventCount)}
	c.server.sampler.Add(draw, c.newLoadEvent(scanner.GetFirstKey(), c.streamUser, c.getClient(nil), counts))
}

package proxy

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/client/upstream"
)

// responseMemory is what a call holds of the budget for responses. A stream holds one response at a time,
// so a client that does not read stops the member's stream instead of filling a queue.
type responseMemory struct {
	reserved admission.Reservation
	scan     scanReservation
	// gated is nil unless the call is in the gate.
	gated *fairness.Call
}

func (c *call) ReleaseResponse() {
	c.reserved.Release()
	if c.gatewayRequest != nil {
		c.gatewayRequest.ReleaseUnsentMessage()
	}
}

// countMemory returns the memory of an encoded response of byteCount bytes, with its copies.
func (c *call) countMemory(byteCount int) int64 {
	switch {
	case c.gatewayRequest != nil && !c.method.stream.ServerStreams:
		return (1 + gateway.CopyCount) * int64(byteCount)
	case c.IsCompressed():
		return 2 * int64(byteCount)
	}
	return int64(byteCount)
}

// ReserveResponse waits until a response of byteCount bytes may be buffered.
func (c *call) ReserveResponse(byteCount int) (err error) {
	clients, heldBytes := c.service.clients, c.reserved.GetByteCount()
	memoryBytes := c.countMemory(byteCount)
	isConverted := c.gatewayRequest != nil && c.method.stream.ServerStreams
	if isConverted {
		memoryBytes *= gateway.CopyCount
	}
	switch maxBytes := clients.GetMaxResponseBytes(); {
	case memoryBytes > maxBytes:
		return status.Errorf(codes.ResourceExhausted,
			"steadykv: the response needs %d bytes of memory, and this proxy allows %d; use a limit, RangeStream or watch fragments", memoryBytes, maxBytes)
	case isConverted:
		return c.gatewayRequest.ReserveMessage(memoryBytes)
	case heldBytes > 0:
		// A second member answers too. Calls that wait while they hold a reservation could deadlock.
		total := clients.Responses.Add(c.account, heldBytes+memoryBytes)
		c.reserved.Release()
		c.reserved = total
		return nil
	}
	c.reserved, err = c.waitForMemory(memoryBytes)
	return err
}

// waitForMemory ends the call's scanReservation and leaves the gate before a wait, which a client that does not read can prolong.
func (c *call) waitForMemory(byteCount int64) (admission.Reservation, error) {
	responses := c.service.clients.Responses
	if reserved, isReserved := responses.TryReserve(c.account, byteCount); isReserved {
		return reserved, nil
	}
	c.scan.release()
	c.leaveGate(false)
	return responses.Reserve(c.Context(), c.account, byteCount)
}

// callWithinBudget is callCluster for the call's own request. A response up to upstream.UnreservedResponseBytes
// arrives without a reservation, so the call starts only if one would fit. A Range whose response
// does not fit after all is repeated with a reservation.
func (c *call) callWithinBudget(request []byte) (*pool.Buffer, error) {
	probe, err := c.waitForMemory(upstream.UnreservedResponseBytes)
	probe.Release()
	if err != nil {
		return nil, err
	}
	response, err := c.callCluster(c.method.fullName, request)
	if err != nil || c.method.fullName != pb.KV_Range_FullMethodName || len(response.Data) <= admission.IncludedResponseBytes || c.reserved.GetByteCount() > 0 {
		return response, err
	}
	byteCount, isReserved := len(response.Data), false
	c.reserved, isReserved = c.service.clients.Responses.TryReserve(c.account, c.countMemory(byteCount))
	if isReserved {
		return response, nil
	}
	response.Release()
	if err := c.ReserveResponse(byteCount); err != nil {
		return nil, err
	}
	return c.callCluster(c.method.fullName, request)
}

// sendCounted sends a response, and counts the memory that was not reserved while the client is slow to take it.
func (c *call) sendCounted(response mem.BufferSlice) error {
	heldBytes := c.countMemory(response.Len())
	var unreservedBytes int64
	if c.method.stream.ServerStreams {
		// The member fills the stream's window meanwhile. A larger response is in
		// c.reserved, which belongs to the goroutine that reads the member's stream.
		unreservedBytes = upstream.UnreservedResponseBytes + min(heldBytes, upstream.UnreservedResponseBytes)
	} else {
		unreservedBytes = heldBytes - c.reserved.GetByteCount()
	}
	if unreservedBytes > admission.IncludedResponseBytes {
		unreserved := c.service.clients.Responses.Add(c.account, unreservedBytes)
		defer unreserved.Release()
	}
	response, err := c.Compress(response)
	if err != nil {
		return err
	}
	if c.gatewayRequest != nil && !c.method.stream.ServerStreams {
		c.gatewayRequest.TakeReservation(&c.reserved)
	} else if c.gatewayRequest != nil {
		c.gatewayRequest.RecordMessage(response.Len())
	}
	if c.hasSocket && max(heldBytes, unreservedBytes) > admission.IncludedResponseBytes {
		return c.SendReserved(response, c.account)
	}
	return c.Send(response)
}

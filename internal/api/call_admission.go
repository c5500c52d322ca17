package api

import (
	"context"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// maxUnpacedKeys is the length of a scan that costs no more than the rest of its call.
	maxUnpacedKeys = 512
	// maxUnreservedDecodedBytes keeps ordinary writes out of the budget of decoded requests.
	maxUnreservedDecodedBytes = 32 << 10
)

// getCallAccount implements grpcserver.Config.GetAccount.
func (s *Server) getCallAccount(ctx context.Context, fullMethodName string) (*admission.Account, admission.CallClass) {
	account := &getConnection(ctx).Account
	switch m := s.methodsByName[fullMethodName]; {
	case m == nil || m.mayWait:
		return account, admission.CallWaiting
	case m.stream.ClientStreams:
		return account, admission.CallSession
	}
	return account, admission.CallWorking
}

// callAdmission is what a call with one request holds of the member's budgets, from the
// arrival of that request. It is the mvcc.Governor of the call's reads.
type callAdmission struct {
	call    *call
	account *admission.Account
	// gatewayRequest is nil unless the response will be converted to JSON.
	gatewayRequest    *gateway.Request
	decoded, response admission.Reservation
	processor         admission.Processor
	scannedKeyCount   int
	requestBytes      int64
	// decodedBytes is the memory that the decoded request needs.
	decodedBytes int64
	fairCall     fairness.Call
	isInGate     bool
	record       requestRecord
	// criticalPrefixLength is requestid.Priority.PrefixLength.
	criticalPrefixLength int
	// rejectionTime is zero outside waitOrReject.
	rejectionTime time.Time
	// responseBytes is the memory of the sorts and of all copies of the response. readBytes is their mvcc.Cost.ReadBytes.
	responseBytes, readBytes int64
	// isWorking is set while the call counts against the in-flight limits. One that
	// waits for its client, a budget or a lock does not.
	isWorking bool
}

// serveRequest serves a method with one request, within the in-flight limits.
func (c *call) serveRequest() error {
	s := c.server
	if c.isLoad() {
		s.overload.callCount.Add(-1)
	}
	if err := c.receiveEncoded(&c.request); err != nil {
		c.sampleRejections(err, 1)
		return err
	}
	defer c.request.buffer.Free()
	if len(c.getRequest()) > s.config.MaxRequestBytes {
		if c.method.serviceName != pb.KV_ServiceDesc.ServiceName {
			return rpctypes.ErrGRPCRequestTooLarge
		}
		c.ctx = context.WithValue(c.ctx, oversizedKey{}, true)
	}
	memory := callMemories.Get().(*callMemory)
	c.ctx = context.WithValue(c.ctx, callMemoryKey{}, memory)
	err := memory.admit(c)
	if err == nil {
		err = c.route()
	}
	memory.sampleCall(err)
	memory.logRequest(err)
	memory.traceRequest(err)
	// The goroutines of a stream may outlast it.
	memory.release()
	if c.method.unaryHandler != nil {
		memory.callAdmission = callAdmission{}
		if err == nil {
			callMemories.Put(memory)
		}
	}
	return err
}

// isLoad reports whether admitCall has counted c.
func (c *call) isLoad() bool { return c.origin == originClient && c.method.countsAsLoad() }

// admit applies the in-flight limits to c.
func (a *callAdmission) admit(c *call) error {
	s, request := c.server, c.getRequest()
	a.call, a.account, a.requestBytes = c, &s.internalAccount, int64(len(request))
	a.startRecord()
	if c.connection != nil {
		a.account = &c.connection.Account
		c.connection.RecordRequest(a.record.arrivalTime, c.request.buffer.ReadOnlyData())
	} else if c.origin == originGateway {
		a.gatewayRequest = s.gateway.FindRequest(c.ctx)
		if a.gatewayRequest != nil {
			a.account = a.gatewayRequest.Account
			a.gatewayRequest.ReleaseProcessor()
		}
	}
	a.classify()
	if isWithinLimits := a.setWorking(true); !isWithinLimits && c.method.routing != routeToThisMember && !a.account.IsLight() {
		return c.shed()
	}
	if c.method.unaryHandler == nil {
		a.setWorking(false)
		return nil
	}
	a.decodedBytes = estimateDecodedBytes(c.method, request)
	switch {
	case 2*int64(len(request)) > s.clients.GetMaxResponseBytes()/2:
		return rpctypes.ErrGRPCRequestTooLarge
	case a.decodedBytes > s.clients.GetMaxResponseBytes()/2:
		return rpctypes.ErrGRPCTooManyOps
	}
	return nil
}

// reserveDecoded precedes the decoding of the request.
func (a *callAdmission) reserveDecoded() (err error) {
	if a.decodedBytes > maxUnreservedDecodedBytes && a.decoded.GetByteCount() == 0 {
		a.decoded, err = a.reserve(a.call.server.clients.Decoded, a.decodedBytes)
	}
	// The handlers of keys release the processor before they wait for the cluster.
	if a.decoded.GetByteCount() > admission.MaxSmallBytes && a.call.method.serviceName == pb.KV_ServiceDesc.ServiceName {
		return a.waitForProcessor()
	}
	return err
}

func (a *callAdmission) release() {
	a.setWorking(false)
	a.processor.Release()
	a.decoded.Release()
	if a.gatewayRequest != nil && a.call.method.unaryHandler != nil {
		a.gatewayRequest.TakeReservation(&a.response)
	}
	a.response.Release()
}

// setWorking reports whether the working calls are within the limits. It does not write if nothing changes.
func (a *callAdmission) setWorking(isWorking bool) (isWithinLimits bool) {
	if a.isWorking == isWorking {
		return true
	}
	s, delta := a.call.server, int64(-1)
	a.isWorking = isWorking
	if isWorking {
		delta = 1
	}
	if a.call.isLoad() {
		s.overload.callCount.Add(delta)
	}
	callCount, totalBytes := s.inflightRequests.Add(delta), s.inflightBytes.Add(delta*a.requestBytes)
	return callCount <= int64(s.config.MaxInflightRequests) && totalBytes <= s.config.MaxInflightBytes
}

func (a *callAdmission) reserve(budget *admission.SizedBudget, byteCount int64) (admission.Reservation, error) {
	if reserved, isReserved := budget.TryReserve(a.account, byteCount); isReserved {
		return reserved, nil
	}
	a.leaveGate(false)
	a.processor.Release()
	defer a.setWorking(a.isWorking)
	a.setWorking(false)
	return budget.Reserve(a.call.ctx, a.account, byteCount)
}

// The number of times that a response's values are in memory at once.
const (
	// sharedCopyCount applies to a RangeResponse, whose encoding shares them, and encodedCopyCount to others.
	sharedCopyCount, encodedCopyCount = 1, 2
)

// reserveResponse waits until the call holds the memory for copyCount copies of a response.
func (a *callAdmission) reserveResponse(cost mvcc.Cost, copyCount int64) error {
	if err := checkEncodedBytes(cost); err != nil {
		return err
	}
	a.responseBytes, a.readBytes = 0, 0
	return a.addResponseMemory(a.countCopies(copyCount)*cost.MemoryBytes, cost.ReadBytes)
}

func checkEncodedBytes(cost mvcc.Cost) error {
	if cost.MinEncodedBytes > math.MaxInt32 {
		return status.Errorf(codes.ResourceExhausted, "grpc: trying to send message larger than max (%d vs. %d)", cost.MinEncodedBytes, math.MaxInt32)
	}
	return nil
}

// checkWriteCost returns the error for a write with cost that no wait would prevent.
func (a *callAdmission) checkWriteCost(cost mvcc.Cost) error {
	if cost.ApplierBytes > mvcc.MaxApplierBytes {
		return mvcc.ErrTxnTooExpensive
	}
	if err := checkEncodedBytes(cost); err != nil || cost.MemoryBytes == 0 {
		return err
	}
	return a.call.server.checkResponseMemory(a.countCopies(encodedCopyCount) * cost.MemoryBytes)
}

// addResponseMemory reserves responseBytes and readBytes more. Only responseBytes can cause a rejection, so the
// outcome does not depend on which values are resident. A reservation of the maximum excludes all other large ones.
func (a *callAdmission) addResponseMemory(responseBytes, readBytes int64) error {
	a.responseBytes, a.readBytes = a.responseBytes+responseBytes, a.readBytes+readBytes
	return a.growResponse(max(a.responseBytes, min(a.responseBytes+a.readBytes, a.call.server.clients.GetMaxResponseBytes())))
}

// countCopies adds the copies of the call's encoding to copyCount.
func (a *callAdmission) countCopies(copyCount int64) int64 {
	switch {
	case a.gatewayRequest != nil:
		return gateway.CopyCount
	case a.call.IsCompressed():
		return copyCount + 1
	}
	return copyCount
}

// growResponse releases a smaller reservation first, because calls that wait with one could deadlock.
func (a *callAdmission) growResponse(byteCount int64) (err error) {
	if byteCount <= max(a.response.GetByteCount(), admission.IncludedResponseBytes) {
		// A measurement that was canceled has reported no cost.
		return a.call.ctx.Err()
	}
	if err := a.call.server.checkResponseMemory(byteCount); err != nil {
		return err
	}
	a.response.Release()
	a.response, err = a.reserve(a.call.server.clients.Responses, byteCount)
	return err
}

func (s *Server) checkResponseMemory(byteCount int64) error {
	if maxBytes := s.clients.GetMaxResponseBytes(); byteCount > maxBytes {
		return status.Errorf(codes.ResourceExhausted,
			"steadykv: the response needs %d bytes of memory, and this member allows %d; use a limit, RangeStream or watch fragments", byteCount, maxBytes)
	}
	return nil
}

// prepareResponse is reserveResponse, and also waits for a processor to build a large response.
func (a *callAdmission) prepareResponse(cost mvcc.Cost, copyCount int64) error {
	if err := a.reserveResponse(cost, copyCount); err != nil || cost.MemoryBytes <= admission.MaxSmallBytes {
		return err
	}
	return a.waitForProcessor()
}

func (a *callAdmission) waitForProcessor() error {
	if a.fairCall.Kind != fairness.KindWrite {
		a.leaveGate(false)
	}
	defer a.setWorking(a.isWorking)
	a.setWorking(false)
	return a.processor.Acquire(a.call.ctx, a.account)
}

// PaceScan ends a scan whose call has ended, and runs a long one in time slices.
func (a *callAdmission) PaceScan(keyCount int) error {
	a.scannedKeyCount += keyCount
	if err := a.call.ctx.Err(); err != nil || a.scannedKeyCount <= maxUnpacedKeys {
		return err
	}
	return a.waitForProcessor()
}

// ReserveSort adds cost to the reservation of the response.
func (a *callAdmission) ReserveSort(cost mvcc.Cost) error {
	return a.addResponseMemory(cost.MemoryBytes, cost.ReadBytes)
}

// reserveForwardedResponse reserves what a peer will send, as far as this member's older state tells.
func (c *call) reserveForwardedResponse() error {
	machine := c.server.reader.Machine()
	if c.method.stream.ClientStreams || machine == nil {
		return nil
	}
	memory, store, encoded := getCallMemory(c.ctx), machine.Store(), c.getRequest()
	if err := memory.reserveDecoded(); err != nil {
		return err
	}
	var cost mvcc.Cost
	switch c.method.fullName {
	case pb.KV_Range_FullMethodName:
		if request := new(pb.RangeRequest); decodeRequest(encoded, request) == nil {
			cost = store.MeasureRange(&memory.scratch, request)
		}
	case pb.KV_DeleteRange_FullMethodName:
		if request := new(pb.DeleteRangeRequest); decodeRequest(encoded, request) == nil {
			cost = store.MeasureDelete(&memory.scratch, request)
		}
	case pb.KV_Txn_FullMethodName:
		if request := new(pb.TxnRequest); decodeRequest(encoded, request) == nil && mvcc.ValidateTxn(request, c.server.config.MaxTxnOperations) == nil {
			cost = store.MeasureTxn(&memory.scratch, request)
		}
	case pb.KV_RangeStream_FullMethodName, pb.Maintenance_Snapshot_FullMethodName:
		// The peer's chunks keep arriving, so the stream cannot yield.
		return memory.reserveStream(c.server.clients.Responses.ReserveForStream)
	}
	memory.processor.Release()
	// The caller is not authorized yet, so it must not learn a size. The peer rejects what is too large.
	return memory.growResponse(min(memory.countCopies(encodedCopyCount)*cost.MemoryBytes, c.server.clients.GetMaxResponseBytes()))
}

// reserveStream replaces the reservation of the response with one for the buffers of a stream.
func (a *callAdmission) reserveStream(reserve func(context.Context, *admission.Account, int64) (admission.Reservation, error)) (err error) {
	a.response.Release()
	a.response, err = reserve(a.call.ctx, a.account, rangeStreamBytes)
	return err
}

// sendCounted sends a response to a call with one request, and counts the part that was not reserved.
func (c *call) sendCounted(buffers mem.BufferSlice, retainedBytes int) error {
	a := getCallMemory(c.ctx)
	reservedBytes, byteCount := a.response.GetByteCount(), int64(max(buffers.Len(), retainedBytes))
	if byteCount > reservedBytes+admission.IncludedResponseBytes {
		unreserved := c.server.clients.Responses.Add(a.account, byteCount-reservedBytes)
		defer unreserved.Release()
	}
	// Compression can take seconds, which must not count as a stall of the client.
	response, err := c.Compress(buffers)
	if err != nil {
		return err
	}
	holdsBudget := true
	if c.method.unaryHandler != nil {
		a.leaveGate(true)
		a.setWorking(false)
		a.processor.Release()
		holdsBudget = reservedBytes+byteCount+a.decoded.GetByteCount() > admission.IncludedResponseBytes || a.account.HasManyCalls()
	}
	if c.connection != nil && holdsBudget {
		return c.SendReserved(response, a.account)
	}
	return c.Send(response)
}

// reserveWatchResponse precedes a message of byteCount bytes on a watch stream. The gateway
// converts a whole message at once.
func (c *call) reserveWatchResponse(byteCount int) error {
	if c.gatewayStream == nil || byteCount <= gateway.WindowBytes {
		return nil
	}
	memoryBytes := gateway.CopyCount * int64(byteCount)
	if err := c.server.checkResponseMemory(memoryBytes); err != nil {
		return err
	}
	// The reservation of the previous message ends only after the gateway has received all of it.
	c.Flush()
	return c.gatewayStream.ReserveMessage(memoryBytes)
}

// recordStreamResponse precedes each message of a watch or keepalive stream.
func (c *call) recordStreamResponse(byteCount int) {
	if c.gatewayStream != nil {
		c.gatewayStream.RecordMessage(byteCount)
	}
}

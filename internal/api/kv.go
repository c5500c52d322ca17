package api

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/member"
)

// oversizedKey marks the context of a KV request above MaxRequestBytes. As in
// etcd, such a request may still read.
type oversizedKey struct{}

// propose commits command and returns its result. Every write passes through it.
func (s *backend) propose(ctx context.Context, command state.Command) (state.Result, error) {
	if ctx.Value(oversizedKey{}) != nil {
		return state.Result{}, rpctypes.ErrGRPCRequestTooLarge
	}
	guard, hasGuard := getGuard(ctx)
	write := getIdentifiedWrite(ctx)
	fence, err := s.getFence(ctx)
	if err != nil {
		return state.Result{}, err
	}
	hasFence := fence != requestid.Fence{}
	if !hasGuard && write == nil && !hasFence {
		return s.proposer.Propose(ctx, s.addCompareHints(command))
	}
	buffer := pool.Get(state.MaxFenceBytes + state.IdentityBytes + guard.GetMaxBytes() + len(command))
	if hasFence {
		buffer.Data = state.AppendFence(buffer.Data, fence)
	}
	if write != nil {
		buffer.Data = write.appendIdentity(buffer.Data, guard.User)
	}
	if hasGuard {
		command = command.AppendGuarded(buffer.Data, guard)
	} else {
		command = append(buffer.Data, command...)
	}
	result, err := s.proposer.Propose(ctx, s.addCompareHints(command))
	if write != nil {
		write.isRecorded, write.outcome = result.IsRecorded, result.Err
	}
	releaseCommand(buffer, err)
	return result, err
}

func (s *backend) addCompareHints(command state.Command) state.Command {
	if machine := s.reader.Machine(); machine != nil {
		return machine.AddCompareHints(command)
	}
	return command
}

// releaseCommand recycles the buffer of a command whose proposal returned err. After
// an error, such as a timeout, the command may still be queued.
func releaseCommand(buffer *pool.Buffer, err error) {
	if err == nil {
		buffer.Release()
	}
}

type kvService struct {
	pb.UnimplementedKVServer
	*backend
}

// waitForStore returns the key store once it reflects every acknowledged write.
// Serializable reads wait too.
func (s *backend) waitForStore(ctx context.Context) (*mvcc.Store, error) {
	getCallMemory(ctx).processor.Release()
	machine, err := s.waitForMachine(ctx)
	if err != nil {
		return nil, err
	}
	if machine.HasAlarm(pb.AlarmType_CORRUPT) {
		return nil, rpctypes.ErrGRPCCorrupt
	}
	return machine.Store(), nil
}

func (s kvService) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if err := mvcc.ValidateRange(request); err != nil {
		return nil, err
	}
	store, err := s.waitForStore(ctx)
	if err != nil {
		return nil, err
	}
	memory, copyCount := getCallMemory(ctx), int64(sharedCopyCount)
	if len(request.RangeEnd) == 0 || request.Limit > 0 && request.Limit < minSharingKeys {
		copyCount = encodedCopyCount
	}
	var response *pb.RangeResponse
	err = memory.runReservedRead(copyCount, func() mvcc.Cost { return store.MeasureRange(&memory.scratch, request) }, func() (err error) {
		response, err = store.RangeInto(&memory.scratch, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.fillHeader(response.Header)
	return response, nil
}

func (s kvService) RangeStream(request *pb.RangeRequest, stream grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	if err := mvcc.ValidateRangeStream(request); err != nil {
		return err
	}
	memory := getCallMemory(stream.Context())
	if err := memory.applyLimits(); err != nil {
		return err
	}
	defer memory.processor.Release()
	if keyrange.IsSingleChunk(request) {
		// That chunk can have any size, so it needs the reservation of a Range.
		response, err := s.Range(stream.Context(), request)
		memory.processor.Release()
		if err != nil {
			return err
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: response})
	}
	store, err := s.waitForStore(stream.Context())
	if err != nil {
		return err
	}
	if err := memory.waitOrReject(func() error { return memory.reserveStream(s.clients.Responses.ReserveForYieldingStream) }); err != nil {
		return err
	}
	hasSent := false
	err = streamRangeAhead(memory, store, request, func(chunk *pb.RangeResponse) error {
		if chunk.Header != nil {
			s.fillHeader(chunk.Header)
		}
		hasSent = true
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: chunk})
	})
	return convertStreamError(err, hasSent)
}

// rangeStreamBytes is the memory of two chunks of a RangeStream.
const rangeStreamBytes = 6 << 20

// slowChunkDuration is the time for one chunk from which a RangeStream yields its memory to the calls that wait for it.
const slowChunkDuration = 500 * time.Millisecond

// streamRangeAhead is store.RangeStream, but reads the next chunk while send writes one, unless the client is slow.
func streamRangeAhead(memory *callMemory, store *mvcc.Store, request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	var sender errgroup.Group
	// A chunk is read only after the one before the previous one has been sent.
	current, previous := &mvcc.Scratch{Governor: memory}, &mvcc.Scratch{Governor: memory}
	swapScratch := func() *mvcc.Scratch {
		current, previous = previous, current
		current.Release()
		return current
	}
	// isSlow is read only after sender.Wait.
	isSlow := false
	sendTimed := func(chunk *pb.RangeResponse) error {
		defer func(startTime time.Time) { isSlow = time.Since(startTime) >= slowChunkDuration }(time.Now())
		return send(chunk)
	}
	yieldMemory := func() error {
		responses := memory.call.server.clients.Responses
		if err := sender.Wait(); err != nil || !responses.HasLargeWaiters() {
			return err
		}
		current.Release()
		previous.Release()
		return memory.reserveStream(responses.ReserveForYieldingStream)
	}
	readErr := store.RangeStreamInto(swapScratch, request, func(chunk *pb.RangeResponse) error {
		memory.processor.Release()
		if err := sender.Wait(); err != nil {
			return err
		}
		mustYield := isSlow
		sender.Go(func() error { return sendTimed(chunk) })
		if chunk.Header != nil {
			return nil
		}
		if mustYield {
			if err := yieldMemory(); err != nil {
				return err
			}
		}
		return memory.waitForProcessor()
	})
	memory.processor.Release()
	err := cmp.Or(sender.Wait(), readErr)
	if err == nil {
		current.Release()
		previous.Release()
	}
	return err
}

// measureWrite returns the result of measure for this member's store. It rejects a cost only in a linearizable state.
func (s kvService) measureWrite(ctx context.Context, measure func(*mvcc.Store, *mvcc.Scratch) mvcc.Cost) (mvcc.Cost, error) {
	machine, memory := s.reader.Machine(), getCallMemory(ctx)
	if machine == nil {
		return mvcc.Cost{}, apierror.ErrRedirect
	}
	revision := machine.Store().Revision()
	cost := measure(machine.Store(), &memory.scratch)
	memory.processor.Release()
	if memory.checkWriteCost(cost) == nil {
		return cost, nil
	}
	// Another member may have acknowledged a delete.
	if err := s.reader.WaitLinearizable(ctx); err != nil {
		return cost, err
	}
	if machine.Store().Revision() != revision {
		cost = measure(machine.Store(), &memory.scratch)
		memory.processor.Release()
	}
	return cost, memory.checkWriteCost(cost)
}

// proposeReserved proposes command once there is memory for its response and time for it on the applier.
func (s kvService) proposeReserved(ctx context.Context, memory *callMemory, command state.Command, cost mvcc.Cost) (state.Result, error) {
	memory.processor.Release()
	var reserved admission.Reservation
	// A call leaves the gate for these waits, so the gate cannot reject it.
	if err := memory.waitOrReject(func() (err error) {
		if err = memory.reserveResponse(cost, encodedCopyCount); err == nil && cost.ApplierBytes > 0 {
			reserved, err = memory.reserve(s.clients.Applier, cost.ApplierBytes)
		}
		return err
	}); err != nil {
		return state.Result{}, err
	}
	if cost.ApplierBytes > 0 {
		defer admission.ReleaseAfterRest(reserved)
	}
	if cost.ApplierBytes+cost.MemoryBytes+memory.decoded.GetByteCount() > admission.MaxSmallBytes {
		// Cancellation does not withdraw a proposal, so it must not release what the proposal uses.
		ctx = member.WithoutEarlyReturn(ctx)
	}
	return s.propose(ctx, command)
}

// write commits a transaction. No error after the commit may look retryable.
func (s kvService) write(ctx context.Context, command state.Command, cost mvcc.Cost) (*pb.TxnResponse, error) {
	if err := s.checkValues(ctx, command); err != nil {
		return nil, err
	}
	memory := getCallMemory(ctx)
	proposedAt := s.timeline.ReadClock()
	result, err := s.proposeReserved(ctx, memory, command, cost)
	if err != nil {
		return nil, err
	}
	defer result.Txn.Release()
	if err := memory.prepareResult(result.Txn); err != nil {
		return nil, cmp.Or(ctx.Err(), status.Errorf(codes.Unavailable, "steadykv: the request was committed, but its response is too large: %v", err))
	}
	response, err := result.Txn.ResponseInto(&memory.scratch)
	if mvcc.IsLocalFailure(err) {
		return nil, status.Errorf(codes.Unavailable, "steadykv: the request was committed, but its response is unreadable: %v", err)
	}
	if err != nil {
		return nil, err
	}
	s.fillHeader(response.Header)
	s.recordWrite(ctx, response, proposedAt)
	return response, nil
}

func (s kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	if err := mvcc.ValidatePut(request); err != nil {
		return nil, err
	}
	cost, err := s.measureWrite(ctx, func(store *mvcc.Store, scratch *mvcc.Scratch) mvcc.Cost { return store.MeasurePut(scratch, request) })
	if err != nil {
		return nil, err
	}
	buffer := pool.Get(state.KindBytes + mvcc.EstimatePutBytes(request))
	txn, err := s.write(ctx, state.AppendPutCommand(buffer.Data, request), cost)
	releaseCommand(buffer, err)
	if err != nil {
		return nil, err
	}
	response := txn.Responses[0].GetResponsePut()
	response.Header = txn.Header
	return response, nil
}

func (s kvService) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	if err := mvcc.ValidateDeleteRange(request); err != nil {
		return nil, err
	}
	cost, err := s.measureWrite(ctx, func(store *mvcc.Store, scratch *mvcc.Scratch) mvcc.Cost { return store.MeasureDelete(scratch, request) })
	if err != nil {
		return nil, err
	}
	txn, err := s.write(ctx, state.NewDeleteRangeCommand(request), cost)
	if err != nil {
		return nil, err
	}
	response := txn.Responses[0].GetResponseDeleteRange()
	response.Header = txn.Header
	return response, nil
}

func (s kvService) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := mvcc.ValidateTxn(request, s.config.MaxTxnOperations); err != nil {
		return nil, err
	}
	if !mvcc.IsReadOnly(request) {
		if readsHistory(request) && !s.reader.Machine().Store().HasCompleteHistory() {
			return nil, errNeedsPeer
		}
		cost, err := s.measureWrite(ctx, func(store *mvcc.Store, scratch *mvcc.Scratch) mvcc.Cost { return store.MeasureTxn(scratch, request) })
		if err != nil {
			return nil, err
		}
		buffer := pool.Get(state.KindBytes + mvcc.EstimateTxnBytes(request))
		response, err := s.write(ctx, state.AppendTxnCommand(buffer.Data, request), cost)
		releaseCommand(buffer, err)
		return response, err
	}
	store, err := s.waitForStore(ctx)
	if err != nil {
		return nil, err
	}
	memory := getCallMemory(ctx)
	var response *pb.TxnResponse
	err = memory.runReservedRead(encodedCopyCount, func() mvcc.Cost { return store.MeasureTxn(&memory.scratch, request) }, func() (err error) {
		response, err = store.ReadTxnInto(&memory.scratch, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.fillHeader(response.Header)
	return response, nil
}

// readsHistory reports whether request has a Range at an explicit revision.
func readsHistory(request *pb.TxnRequest) bool {
	isHistorical := func(operation *pb.RequestOp) bool {
		nested := operation.GetRequestTxn()
		return operation.GetRequestRange().GetRevision() > 0 || nested != nil && readsHistory(nested)
	}
	return slices.ContainsFunc(request.Success, isHistorical) || slices.ContainsFunc(request.Failure, isHistorical)
}

// Compact does not wait for the physical removal, which no request can observe.
func (s kvService) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	result, err := s.propose(ctx, state.NewCompactCommand(request.Revision))
	if err != nil {
		return nil, err
	}
	return &pb.CompactionResponse{Header: s.newHeader(result.Revision)}, nil
}

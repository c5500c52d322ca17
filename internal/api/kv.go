package api

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv/internal/member"
	"steadykv/internal/mvcc"
	"steadykv/internal/pool"
	"steadykv/internal/state"
)

// oversizedKey marks the context of a KV request above MaxRequestBytes. As in
// etcd, such a request may still read.
type oversizedKey struct{}

// propose commits command and returns its result. Every write passes through it.
func (s *Server) propose(ctx context.Context, command state.Command) (state.Result, error) {
	if ctx.Value(oversizedKey{}) != nil {
		return state.Result{}, rpctypes.ErrGRPCRequestTooLarge
	}
	guard, hasGuard := getGuard(ctx)
	if !hasGuard {
		return s.member.Propose(ctx, command)
	}
	buffer := pool.Get(guard.GetMaxBytes() + len(command))
	result, err := s.member.Propose(ctx, command.AppendGuarded(buffer.Data, guard))
	releaseCommand(buffer, err)
	return result, err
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
	*Server
}

// waitForStore returns the key store once it reflects every acknowledged write.
// Serializable reads wait too.
func (s *Server) waitForStore(ctx context.Context) (*mvcc.Store, error) {
	if err := s.member.WaitLinearizable(ctx); err != nil {
		return nil, err
	}
	machine := s.member.Machine()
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
	reserved, err := s.responses.reserveRead(ctx, store.MeasureRange(request))
	if err != nil {
		return nil, err
	}
	defer reserved.release()
	releaseSlot, err := s.responses.searchSlots.acquire(ctx, store.CountSearchedKeys(request))
	if err != nil {
		return nil, err
	}
	defer releaseSlot()
	response, err := store.RangeInto(getScratch(ctx), request)
	if err != nil {
		return nil, convertReadError(err)
	}
	s.fillHeader(response.Header)
	return response, nil
}

func (s kvService) RangeStream(request *pb.RangeRequest, stream grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	if err := mvcc.ValidateRangeStream(request); err != nil {
		return err
	}
	if mvcc.IsSingleChunk(request) {
		// That chunk can have any size, so it needs the reservation of a Range.
		response, err := s.Range(stream.Context(), request)
		if err != nil {
			return err
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: response})
	}
	store, err := s.waitForStore(stream.Context())
	if err != nil {
		return err
	}
	hasSent := false
	err = streamRangeAhead(store, request, func(chunk *pb.RangeResponse) error {
		if chunk.Header != nil {
			s.fillHeader(chunk.Header)
		}
		hasSent = true
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: chunk})
	})
	return convertStreamError(err, hasSent)
}

// streamRangeAhead is store.RangeStream, but reads the next chunk while send writes one.
func streamRangeAhead(store *mvcc.Store, request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	var sender errgroup.Group
	// A chunk is read only after the one before the previous one has been sent.
	current, previous := new(mvcc.Scratch), new(mvcc.Scratch)
	swapScratch := func() *mvcc.Scratch {
		current, previous = previous, current
		current.Release()
		return current
	}
	readErr := store.RangeStreamInto(swapScratch, request, func(chunk *pb.RangeResponse) error {
		err := sender.Wait()
		if err == nil {
			sender.Go(func() error { return send(chunk) })
		}
		return err
	})
	err := cmp.Or(sender.Wait(), readErr)
	if err == nil {
		current.Release()
		previous.Release()
	}
	return err
}

// reserveWrite reserves the memory for a write's response before the write is proposed.
func (s kvService) reserveWrite(ctx context.Context, measure func(*mvcc.Store) int64) (reservation, error) {
	machine := s.member.Machine()
	if machine == nil {
		return reservation{}, member.ErrRedirect
	}
	return s.responses.reserve(ctx, measure(machine.Store()))
}

// write commits a transaction. No error after the commit may look retryable.
func (s kvService) write(ctx context.Context, command state.Command) (*pb.TxnResponse, error) {
	if err := s.checkValues(ctx, command); err != nil {
		return nil, err
	}
	result, err := s.propose(ctx, command)
	if err != nil {
		return nil, err
	}
	response, err := result.Txn.ResponseInto(getScratch(ctx))
	if mvcc.IsLocalFailure(err) {
		return nil, status.Errorf(codes.Unavailable, "steadykv: the request was committed, but its response is unreadable: %v", err)
	}
	if err != nil {
		return nil, err
	}
	s.fillHeader(response.Header)
	return response, nil
}

func (s kvService) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	if err := mvcc.ValidatePut(request); err != nil {
		return nil, err
	}
	buffer := pool.Get(state.KindBytes + mvcc.EstimatePutBytes(request))
	txn, err := s.write(ctx, state.AppendPutCommand(buffer.Data, request))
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
	reserved, err := s.reserveWrite(ctx, func(store *mvcc.Store) int64 { return measureDelete(store, request) })
	if err != nil {
		return nil, err
	}
	defer reserved.release()
	txn, err := s.write(ctx, state.NewDeleteRangeCommand(request))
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
		if readsHistory(request) && !s.member.Machine().Store().HasCompleteHistory() {
			return nil, errNeedsPeer
		}
		reserved, err := s.reserveWrite(ctx, func(store *mvcc.Store) int64 { return measureTxn(store, request, false) })
		if err != nil {
			return nil, err
		}
		defer reserved.release()
		buffer := pool.Get(state.KindBytes + mvcc.EstimateTxnBytes(request))
		response, err := s.write(ctx, state.AppendTxnCommand(buffer.Data, request))
		releaseCommand(buffer, err)
		return response, err
	}
	store, err := s.waitForStore(ctx)
	if err != nil {
		return nil, err
	}
	reserved, err := s.responses.reserveRead(ctx, mvcc.RangeSize{MemoryBytes: measureTxn(store, request, true)})
	if err != nil {
		return nil, err
	}
	defer reserved.release()
	releaseSlot, err := s.responses.searchSlots.acquire(ctx, countSearchedKeys(store, request))
	if err != nil {
		return nil, err
	}
	defer releaseSlot()
	response, err := store.ReadTxnInto(getScratch(ctx), request)
	if err != nil {
		return nil, convertReadError(err)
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

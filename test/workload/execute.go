package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
)

// worker is one sequential client.
type worker struct {
	workload *Workload
	// loopCtx ends a series of requests. A request in flight is not canceled.
	loopCtx context.Context
	client  *clientv3.Client
	random  *rand.Rand
	timeout time.Duration
	// values has the bytes of the puts that are not sent yet, by hash.
	values map[uint64]string
}

func (w *Workload) newWorker(loopCtx context.Context, client *clientv3.Client) *worker {
	timeout := defaultRequestTimeout
	if w.options.RequiresEveryWrite && client == w.shared {
		timeout = harness.Timeout
	}
	return &worker{
		workload: w, loopCtx: loopCtx, client: client, timeout: timeout,
		random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), values: map[uint64]string{},
	}
}

func (w *worker) newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(w.workload.ctx, w.timeout)
}

func newOperation(requests ...history.Request) *history.Operation {
	return &history.Operation{Then: requests}
}

// execute sends operation and records it.
func (w *worker) execute(operation *history.Operation) *history.Operation {
	if w.send(operation).HasChanged() {
		w.workload.writeCount.Add(1)
	}
	w.workload.updateRecord(func(h *history.History) {
		h.Operations = append(h.Operations, operation)
		if w.client == w.workload.shared {
			w.workload.sharedOperations = append(w.workload.sharedOperations, operation)
		}
	})
	return operation
}

// executeUntilAcknowledged may be called only by the test's goroutine.
func (w *worker) executeUntilAcknowledged(build func() *history.Operation) (operation *history.Operation) {
	w.workload.t.Helper()
	harness.WaitUntil(w.workload.t, "a write is acknowledged", func() bool {
		operation = w.execute(build())
		return operation.Outcome == history.OutcomeAcknowledged
	})
	return operation
}

// send completes operation with its times and its response. A single request
// without a compare is sent as a Range, Put or DeleteRange call.
func (w *worker) send(operation *history.Operation) *history.Operation {
	var compares []clientv3.Cmp
	for _, compare := range operation.Compares {
		compares = append(compares, clientv3.Compare(clientv3.ModRevision(compare.Key), "=", compare.ModRevision))
	}
	thenOperations := w.convertRequests(operation.Then)
	request := clientv3.OpTxn(compares, thenOperations, w.convertRequests(operation.Else))
	if len(compares) == 0 && len(thenOperations) == 1 {
		request = thenOperations[0]
	}
	clear(w.values)
	ctx, cancel := w.newRequestContext()
	defer cancel()
	operation.Call = w.workload.getTime()
	response, err := w.client.Do(ctx, request)
	operation.Return = w.workload.getTime()
	if err != nil {
		operation.Outcome, operation.Error = classifyError(err), err.Error()
		return operation
	}
	var header *pb.ResponseHeader
	if txn := response.Txn(); txn != nil {
		header, operation.CompareFailed = txn.Header, !txn.Succeeded
		for _, inner := range txn.Responses {
			result, _ := convertResult(inner.GetResponseRange(), inner.GetResponsePut(), inner.GetResponseDeleteRange())
			operation.Results = append(operation.Results, result)
		}
	} else {
		operation.Results = make([]history.Result, 1)
		operation.Results[0], header = convertResult((*pb.RangeResponse)(response.Get()), (*pb.PutResponse)(response.Put()), (*pb.DeleteRangeResponse)(response.Del()))
	}
	operation.Revision, operation.MemberID = header.GetRevision(), header.GetMemberId()
	return operation
}

func (w *worker) convertRequests(requests []history.Request) []clientv3.Op {
	var converted []clientv3.Op
	for _, request := range requests {
		switch request.Kind {
		case history.KindRange:
			options := []clientv3.OpOption{clientv3.WithRange(request.End), clientv3.WithRev(request.Revision), clientv3.WithLimit(request.Limit)}
			// steadykv promises a serializable read a linearizable answer too.
			if w.random.IntN(4) == 0 && !w.workload.cluster.IsEtcd() {
				options = append(options, clientv3.WithSerializable())
			}
			converted = append(converted, clientv3.OpGet(request.Key, options...))
		case history.KindPut:
			options := []clientv3.OpOption{clientv3.WithLease(clientv3.LeaseID(request.Lease))}
			if !request.OmitsPrevious {
				options = append(options, clientv3.WithPrevKV())
			}
			converted = append(converted, clientv3.OpPut(request.Key, w.values[request.Value], options...))
		case history.KindDelete:
			converted = append(converted, clientv3.OpDelete(request.Key, clientv3.WithRange(request.End), clientv3.WithPrevKV()))
		}
	}
	return converted
}

// convertResult converts the one response that is not nil.
func convertResult(read *pb.RangeResponse, put *pb.PutResponse, deletion *pb.DeleteRangeResponse) (history.Result, *pb.ResponseHeader) {
	switch {
	case read != nil:
		return history.Result{KeyValues: convertKeyValues(read.Kvs...), Count: read.Count}, read.Header
	case deletion != nil:
		return history.Result{KeyValues: convertKeyValues(deletion.PrevKvs...), Count: deletion.Deleted}, deletion.Header
	case put.GetPrevKv() != nil:
		return history.Result{KeyValues: convertKeyValues(put.PrevKv)}, put.Header
	}
	return history.Result{}, put.GetHeader()
}

func convertKeyValues(versions ...*mvccpb.KeyValue) []history.KeyValue {
	converted := make([]history.KeyValue, len(versions))
	for i, version := range versions {
		converted[i] = history.KeyValue{
			Key: string(version.GetKey()), CreateRevision: version.GetCreateRevision(), ModRevision: version.GetModRevision(),
			Version: version.GetVersion(), Lease: version.GetLease(),
		}
		if value := version.GetValue(); len(value) > 0 {
			converted[i].Value = xxhash.Sum64(value)
		}
	}
	return converted
}

func classifyError(err error) history.Outcome {
	code := status.Code(err)
	if etcdErr, ok := errors.AsType[rpctypes.EtcdError](err); ok {
		code = etcdErr.Code()
	}
	switch {
	case errors.Is(err, rpctypes.ErrCompacted):
		return history.OutcomeCompacted
	case errors.Is(err, apierror.ErrRedirect), errors.Is(err, rpctypes.ErrLeaseNotFound), errors.Is(err, rpctypes.ErrTooManyRequests):
		return history.OutcomeRejected
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled),
		code == codes.Unavailable, code == codes.DeadlineExceeded, code == codes.Canceled:
		return history.OutcomeUnknown
	}
	return history.OutcomeInvalid
}

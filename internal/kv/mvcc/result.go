package mvcc

import (
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// stepResult is the outcome of one operation, copied under the lock.
type stepResult struct {
	kind      operationKind
	succeeded bool
	revision  int64
	// count is a range's count, a delete's deleted keys or a txn's operations.
	count int64
	// items are a range's keys or a write's previous values.
	items []item
	query *rangeQuery
}

// Result is the outcome of ApplyTxn.
type Result struct {
	store      *Store
	revision   int64
	hasChanges bool
	steps      []stepResult
	err        error
	// repeated is the argument of RepeatTxn until evaluateRepeated has run.
	repeated []byte
	// copies is nil unless the Result is large.
	copies *resultCopies
	// releasePin is nil unless pinValues has taken a pin.
	releasePin func()
	// inlineSteps saves an allocation for a txn with one operation.
	inlineSteps [2]stepResult
}

func newResult(store *Store, stepCount int) *Result {
	result := &Result{store: store}
	result.steps = result.inlineSteps[:0]
	if stepCount > len(result.inlineSteps) {
		result.steps = make([]stepResult, 0, stepCount)
	}
	return result
}

// resultPinTimeout bounds the pin of a Result that gets neither Response nor Release.
const resultPinTimeout = 10 * time.Second

// pinValues keeps the values that x has not copied into r until Response has read them.
func (r *Result) pinValues(x *session) {
	if !x.hasUncopiedValues || !x.config.PinsResults {
		return
	}
	pins, revision := &x.retention, x.baseCompactRevision
	pins.addPin(revision)
	timer := time.AfterFunc(resultPinTimeout, func() { pins.removePin(revision) })
	r.releasePin = func() {
		if timer.Stop() {
			pins.removePin(revision)
		}
	}
}

// Release ends the pin of r, which may be nil, and the count of its copies, if Response will not be called.
func (r *Result) Release() {
	if r != nil && r.copies != nil {
		r.copies.release()
	}
	if r != nil && r.releasePin != nil {
		r.releasePin()
	}
}

// Response decompresses and reads the values of the response. Call it once,
// off the applier. It returns ErrHistoryUnavailable only if the transaction
// changed nothing, so that error is always safe to retry elsewhere.
func (r *Result) Response() (*pb.TxnResponse, error) { return r.ResponseInto(nil) }

// ResponseInto is Response in the memory of scratch.
func (r *Result) ResponseInto(scratch *Scratch) (*pb.TxnResponse, error) {
	r.evaluateRepeated()
	if r.copies != nil {
		r.copies.release()
	}
	defer r.Release()
	var response *pb.TxnResponse
	err := r.err
	if err == nil {
		response, err = r.takeTxnResponse(scratch)
	}
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		// A later compaction freed a value. That error would tell the client that the transaction failed.
		err = fmt.Errorf("%w: a compaction removed a value after the transaction", ErrHistoryUnavailable)
	}
	if !r.hasChanges && errors.Is(err, errResponseTooExpensive) {
		return nil, ErrTxnTooExpensive
	}
	if r.hasChanges && (errors.Is(err, ErrHistoryUnavailable) || errors.Is(err, errResponseTooExpensive)) {
		return nil, status.Errorf(codes.Unavailable, "transaction committed at revision %d, but its response cannot be read: %v", r.revision, err)
	}
	if err != nil {
		return nil, err
	}
	response.Header.Revision = r.revision
	return response, nil
}

// txnResponseParts holds a TxnResponse in one allocation.
type txnResponseParts struct {
	response pb.TxnResponse
	header   pb.ResponseHeader
}

// putResponseParts holds the ResponseOp of a put in one allocation.
type putResponseParts struct {
	operation pb.ResponseOp
	variant   pb.ResponseOp_ResponsePut
	response  pb.PutResponse
	header    pb.ResponseHeader
}

// takeTxnResponse converts and removes the txn at the front of steps.
func (r *Result) takeTxnResponse(scratch *Scratch) (*pb.TxnResponse, error) {
	step := &r.steps[0]
	r.steps = r.steps[1:]
	allocation := &txnResponseArrays.allocate(scratch, 1)[0]
	response := &allocation.response
	response.Header, response.Succeeded = &allocation.header, step.succeeded
	response.Responses = operationListArrays.allocate(scratch, int(step.count))
	for i := range response.Responses {
		var err error
		if response.Responses[i], err = r.takeOperationResponse(scratch); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func (r *Result) takeOperationResponse(scratch *Scratch) (*pb.ResponseOp, error) {
	step := &r.steps[0]
	if step.kind == kindTxn {
		response, err := r.takeTxnResponse(scratch)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, err
	}
	r.steps = r.steps[1:]
	if step.kind == kindRange {
		response, err := r.store.fetcher.makeRangeResponse(scratch, step.query, step.items, step.count, step.revision)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: response}}, err
	}
	previous, err := r.store.fetcher.makeKeyValuesInto(scratch, step.items, true)
	if step.kind == kindDelete {
		response := &pb.DeleteRangeResponse{Header: &pb.ResponseHeader{Revision: step.revision}, Deleted: step.count, PrevKvs: previous}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, err
	}
	put := &putResponseArrays.allocate(scratch, 1)[0]
	put.operation.Response, put.variant.ResponsePut, put.response.Header = &put.variant, &put.response, &put.header
	put.header.Revision = step.revision
	if len(previous) > 0 {
		put.response.PrevKv = previous[0]
	}
	return &put.operation, err
}

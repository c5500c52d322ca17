package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

// Every key of the workload is in the range from firstKey up to endKey.
const firstKey, endKey = "key/", "key0"

// workload is the clients. They are open loop, and choose a member for each request.
type workload struct {
	isStopped bool
	// isPaused skips the requests of repeatRequest until it is cleared.
	isPaused bool
	// writes has every write by its command, which is unique.
	writes   map[string]*write
	leases   []*leaseClient
	watchers []*watchClient
	// proxies, if any, take half of the writes and renewals. identified has their writes by their commands.
	proxies    []*proxy
	identified map[string]*identifiedWrite
	// lastWriteAt and lastReadAt are the latest start times of requests that succeeded.
	lastWriteAt, lastReadAt time.Duration
	order                   writeOrder
}

// write is one proposed command.
type write struct {
	command     state.Command
	submittedAt time.Duration
	// proposer is the incarnation that received the command.
	proposer uint64
	// execute applies the command to the model.
	execute func() outcome
	// onSuccess, unless nil, runs when the client learns that the command succeeded.
	onSuccess func()

	abandonment
	isApplied, isRejected bool
	expected              outcome
	// acknowledgedAt is 0 until the client has a response.
	acknowledgedAt time.Duration
}

func (s *simulation) startWorkload() {
	s.workload.writes, s.workload.identified = map[string]*write{}, map[string]*identifiedWrite{}
	s.repeatRequest(s.parameters.requestInterval, func(p *process) {
		// A burst makes batches of several commands.
		for range choose(s, 1, 1, 1, 1, 1, 3) {
			choose(s, p.submitPut, p.submitPut, p.submitTxn, p.submitTxn, p.submitDependentTxn, p.submitRead, p.submitRead, p.submitRead)()
		}
	})
	s.repeatRequest(s.parameters.compactionInterval, func(p *process) {
		p.submitCompaction(max(1, s.oracle.model.revision-s.random.Int64N(choose[int64](s, 2, 20, 100))))
	})
	s.repeatRequest(time.Second, func(p *process) { p.replica.Propose(state.NewHashCheckCommand(), func(state.Result, error) {}) })
	s.repeatRequest(leaseInterval, (*process).submitGrant)
	for range watchClientCount {
		s.startWatchClient(nil)
	}
	for _, x := range s.workload.proxies {
		x.start()
	}
}

// chooseProxy returns nil for a request that goes directly to a member.
func (s *simulation) chooseProxy() *proxy {
	if len(s.workload.proxies) == 0 || s.drawBool(0.5) {
		return nil
	}
	return choose(s, s.workload.proxies...)
}

// repeatRequest calls submit on random members until the workload stops.
func (s *simulation) repeatRequest(meanInterval time.Duration, submit func(*process)) {
	s.repeat(meanInterval, func() bool {
		if p := s.chooseServer(); p != nil && !s.workload.isStopped && !s.workload.isPaused {
			submit(p)
			p.finishStep()
		}
		return !s.workload.isStopped
	})
}

// chooseServer returns a running member in any mode, because the mode can change
// after a handler has read it. It returns nil if the chosen host is down.
func (s *simulation) chooseServer() *process { return choose(s, s.hosts...).process }

func (s *simulation) drawKey() []byte {
	index := min(s.random.IntN(s.parameters.keyCount), s.random.IntN(s.parameters.keyCount))
	return fmt.Appendf(nil, "%s%02d", firstKey, index)
}

// drawRange returns a single key, a few keys or all keys.
func (s *simulation) drawRange() (start, end []byte) {
	switch start = s.drawKey(); s.random.IntN(3) {
	case 0:
		return start, nil
	case 1:
		return start, append(slices.Clone(start[:len(start)-1]), start[len(start)-1]+3)
	}
	return []byte(firstKey), []byte(endKey)
}

// drawPut returns a request whose value is unique, and compressible or not.
func (s *simulation) drawPut(key []byte) *pb.PutRequest {
	put := &pb.PutRequest{Key: key, Value: fmt.Appendf(nil, "%d:", len(s.workload.writes)), PrevKv: true}
	alphabetSize, maxBytes := choose(s, 1, 256), s.parameters.maxValueBytes
	if s.drawBool(0.005) {
		maxBytes *= 16 // It may exceed a segment, a chunk and every buffer.
	}
	for range s.random.IntN(maxBytes) {
		put.Value = append(put.Value, byte(s.random.IntN(alphabetSize)))
	}
	if leases := s.workload.leases; len(leases) > 0 && s.drawBool(0.2) {
		put.Lease = choose(s, leases[max(0, len(leases)-4):]...).id
	}
	return put
}

func newPutOperation(put *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func newRangeOperation(start, end []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: start, RangeEnd: end}}}
}

func (p *process) submitPut() {
	put := p.drawPut(p.drawKey())
	p.submitWrite(&write{command: state.NewPutCommand(put), execute: func() outcome {
		return p.oracle.model.applyTxn(&pb.TxnRequest{Success: []*pb.RequestOp{newPutOperation(put)}})
	}})
}

// submitTxn submits a deletion, or a compare-and-swap of one or two keys.
func (p *process) submitTxn() {
	key, otherKey := p.drawKey(), p.drawKey()
	// The last read makes the command unique.
	request := &pb.TxnRequest{Failure: []*pb.RequestOp{newRangeOperation(key, nil), newRangeOperation(fmt.Append(nil, len(p.workload.writes)), nil)}}
	if p.drawBool(0.3) {
		deletion := &pb.DeleteRangeRequest{Key: key, PrevKv: true}
		if p.drawBool(0.15) {
			deletion.Key, deletion.RangeEnd = p.drawRange()
		}
		request.Success = []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}}
	} else {
		revision := p.oracle.model.getVersion(string(key), p.oracle.model.revision).GetModRevision()
		request.Compare = []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}}
		request.Success = []*pb.RequestOp{newPutOperation(p.drawPut(key))}
		if p.drawBool(0.3) && !slices.Equal(key, otherKey) {
			request.Success = append(request.Success, newPutOperation(p.drawPut(otherKey)), newRangeOperation(key, nil))
		}
	}
	p.submitTxnRequest(request)
}

// submitDependentTxn submits a transaction that needs a stored value or history, which may not be in memory.
func (p *process) submitDependentTxn() {
	m, put := &p.oracle.model, p.drawPut(p.drawKey())
	put.Lease = 0
	request := &pb.TxnRequest{Success: []*pb.RequestOp{newPutOperation(put)}, Failure: []*pb.RequestOp{newRangeOperation(put.Value, nil)}}
	switch p.random.IntN(3) {
	case 0:
		value := m.getVersion(string(put.Key), m.revision).GetValue()
		request.Compare = []*pb.Compare{{Key: put.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}}
	case 1:
		put.Value, put.IgnoreValue = nil, true
	default:
		read := newRangeOperation(p.drawRange())
		read.GetRequestRange().Revision = p.drawRevision()
		request.Success = append(request.Success, read)
	}
	p.submitTxnRequest(request)
}

func (p *process) submitTxnRequest(request *pb.TxnRequest) {
	p.submitWrite(&write{command: state.NewTxnCommand(request), execute: func() outcome { return p.oracle.model.applyTxn(request) }})
}

// drawRevision returns a retained revision, or one just outside them.
func (s *simulation) drawRevision() int64 {
	m := &s.oracle.model
	return s.drawRevisionBetween(max(1, m.compactRevision-2), m.revision+1)
}

func (p *process) submitCompaction(revision int64) {
	// The guard distinguishes this command from the leader's own compaction of lost history.
	if command := state.NewCompactCommand(revision).WithGuard(state.Guard{}); p.workload.writes[string(command)] == nil {
		p.submitWrite(&write{command: command, execute: func() outcome {
			p.count("compaction")
			p.triggerFault("compaction", p.hosts...)
			return p.oracle.model.compact(revision)
		}})
	}
}

func (p *process) submitWrite(request *write) {
	if p.isLocalReadFailure(p.machine.CheckValues(request.command)) {
		p.count("write refused for a value")
		return
	}
	p.workload.writes[string(request.command)], request.submittedAt = request, p.now
	if x := p.chooseProxy(); x != nil {
		x.submitWrite(request)
		return
	}
	request.proposer = p.incarnation
	p.replica.ProposeFor(p.newCaller(request), p.addCompareHints(request.command), newCallback(p, func(result state.Result, err error) { p.finishWrite(request, result, err) }))
}

// newCallback returns the callback of one request, which runs handle as a later event of p.
func newCallback[T any](p *process, handle func(T, error)) func(T, error) {
	p.pendingRequestCount++
	hasResponse := false
	return func(value T, err error) {
		if hasResponse {
			p.fail("exactly once", "member %d answered a request twice", p.id)
		}
		hasResponse = true
		p.pendingRequestCount--
		p.runLater(func() { handle(value, err) })
	}
}

// commitWrite is called when the first member applies request.
func (s *simulation) commitWrite(request *write) {
	if request.isApplied {
		s.fail("exactly once", "the write submitted at %v was applied twice", request.submittedAt)
	}
	request.isApplied, request.expected = true, request.execute()
	s.checkWriteOrder(request)
	s.checkRejection(request)
}

func (s *simulation) checkRejection(request *write) {
	if request.isApplied && request.isRejected {
		s.fail("refusal has no effect", "the write submitted at %v was refused and applied", request.submittedAt)
	}
}

// finishWrite checks a response. The log orders the writes, and each is applied
// between its submission and its response, so equality with the model implies linearizability.
func (p *process) finishWrite(request *write, result state.Result, err error) {
	switch err = p.plantWriteDefect(request, err); {
	case errors.Is(err, apierror.ErrRedirect), errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests):
		p.count("write refused")
		request.isRejected = true
		p.checkRejection(request)
	case err != nil:
		p.count("write with unknown outcome")
	case p.checkResponse(request, result):
		p.acknowledgeWrite(request)
	}
}

func (p *process) checkResponse(request *write, result state.Result) (isReadable bool) {
	if !request.isApplied {
		p.fail("linearizable writes", "member %d acknowledged the write submitted at %v, which no member has applied", p.id, request.submittedAt)
	}
	actual, expected := outcome{err: result.Err, revision: result.Revision}, request.expected
	if result.Txn != nil {
		response, err := result.Txn.Response()
		if status.Code(err) == codes.Unavailable || p.isLocalReadFailure(err) {
			p.count("write with unreadable response")
			return false
		}
		actual.err, actual.succeeded, actual.keyValues = err, response.GetSucceeded(), listKeyValues(response)
	}
	if !errors.Is(actual.err, expected.err) || actual.revision != expected.revision || actual.succeeded != expected.succeeded ||
		!slices.EqualFunc(actual.keyValues, expected.keyValues, isSameKeyValue) {
		p.fail("linearizable writes", "member %d answered %v, expected %v", p.id, actual, expected)
	}
	return true
}

func (s *simulation) acknowledgeWrite(request *write) {
	s.count("write acknowledged")
	request.acknowledgedAt = s.now
	s.workload.lastWriteAt = max(s.workload.lastWriteAt, request.submittedAt)
	if request.onSuccess != nil && request.expected.err == nil {
		request.onSuccess()
	}
}

func listKeyValues(response *pb.TxnResponse) (keyValues []*mvccpb.KeyValue) {
	for _, operation := range response.GetResponses() {
		if previous := operation.GetResponsePut().GetPrevKv(); previous != nil {
			keyValues = append(keyValues, previous)
		}
		keyValues = slices.Concat(keyValues, operation.GetResponseDeleteRange().GetPrevKvs(), operation.GetResponseRange().GetKvs())
	}
	return keyValues
}

// submitRead reads the current state or a revision near the retained history.
func (p *process) submitRead() {
	request := &pb.RangeRequest{}
	request.Key, request.RangeEnd = p.drawRange()
	if p.drawBool(0.4) {
		request.Revision = p.drawRevision()
	}
	submittedAt, minIndex := p.now, p.oracle.getLastIndex()
	done := newCallback(p, func(_ replica.Response, err error) {
		if err == nil && p.checkRead(request, minIndex) {
			p.workload.lastReadAt = max(p.workload.lastReadAt, submittedAt)
		}
	})
	if p.options.defect == defectReadWithoutConfirmation {
		done(replica.Response{}, nil)
	} else {
		p.replica.Read(done)
	}
}

// checkRead executes request, which was submitted when some member had applied
// minIndex. It reports whether p could answer.
func (p *process) checkRead(request *pb.RangeRequest, minIndex uint64) bool {
	var scratch mvcc.Scratch
	defer scratch.Release()
	response, err := p.machine.Store().RangeInto(&scratch, request)
	if p.isLocalReadFailure(err) {
		p.count("read needs a peer")
		return false
	}
	if index := p.machine.Applied().Index; index < minIndex {
		p.fail("linearizable reads", "member %d answers a read at index %d, but index %d was applied before it began", p.id, index, minIndex)
	}
	// checkState has verified both revisions.
	revision, compactRevision := p.machine.Store().Revision(), p.machine.Store().CompactRevision()
	readRevision := request.Revision
	var expectedErr error
	switch {
	case readRevision == 0:
		readRevision = revision
	case readRevision < compactRevision:
		expectedErr = rpctypes.ErrGRPCCompacted
	case readRevision > revision:
		expectedErr = rpctypes.ErrGRPCFutureRev
	case p.oracle.model.isSkipped(readRevision):
		p.count("read of a skipped revision")
		expectedErr = rpctypes.ErrGRPCCompacted
	default:
		p.count("historical read")
	}
	expected := p.oracle.model.readRange(request.Key, request.RangeEnd, readRevision)
	if !errors.Is(err, expectedErr) || err == nil &&
		(response.Header.Revision != revision || response.Count != int64(len(expected)) || !slices.EqualFunc(response.Kvs, expected, isSameKeyValue)) {
		p.fail("linearizable reads", "member %d answers %v with %v and error %v, expected %v and error %v", p.id, request, response, err, expected, expectedErr)
	}
	p.count("read answered")
	return true
}

package lockservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/wait"
)

// defaultLockTTL is the TTL in seconds of the lease for a request that names none, as in etcd.
const defaultLockTTL = 60

// The texts are those that etcd's clients receive.
var (
	errSessionExpired   = errors.New("mutex: session is expired")
	errNotLeader        = errors.New("election: not leader")
	errNoLeader         = errors.New("election: no leader")
	errMissingLeaderKey = errors.New(`"leader" field must be provided`)
)

// lockCall is one call of the Lock or Election service. It is a client of the
// server with the caller's credentials, so permissions and routing apply as usual.
//
// The keys are those of clientv3's concurrency package: each contender has the
// key NAME/LEASE, and the one with the lowest create revision is the holder.
type lockCall struct {
	ctx    context.Context
	conn   grpc.ClientConnInterface
	schema lockSchema
	// deletionSlots has the size maxBackgroundDeletions.
	deletionSlots      *semaphore.Weighted
	pendingDeletions   *PendingDeletions
	lockTokenAuthority LockTokenAuthority
	lockTokenClient    LockTokenClient
	// lockToken is the result of requestLockToken.
	lockToken *lockMessage
	// isAuthorizedByLockToken is set on the member that finishes a proxy's wait.
	isAuthorizedByLockToken bool
	// hasEffect is set once the call may have changed something.
	hasEffect bool
	// send sends a response with values as its fields.
	send func(values ...protoreflect.Value) error
}

// contender is the key of one caller. A later key with the same name has another createRevision.
type contender struct {
	key                   []byte
	createRevision, lease int64
}

func (c lockCall) lock(request lockMessage) error {
	header, holder, err := c.acquire(request.getField("name").Bytes(), request.getField("lease").Int(), nil, false)
	if err != nil {
		return err
	}
	return c.send(convertMessage(header), protoreflect.ValueOfBytes(holder.key))
}

func (c lockCall) unlock(request lockMessage) error {
	response, err := pb.NewKVClient(c.conn).DeleteRange(c.ctx, &pb.DeleteRangeRequest{Key: request.getField("key").Bytes()})
	if err != nil {
		return err
	}
	return c.send(convertMessage(response.Header))
}

func (c lockCall) campaign(request lockMessage) error {
	name := request.getField("name").Bytes()
	header, leader, err := c.acquire(name, request.getField("lease").Int(), request.getField("value").Bytes(), true)
	if err != nil {
		return err
	}
	return c.send(convertMessage(header), convertMessage(c.schema.newMessage("LeaderKey", protoreflect.ValueOfBytes(name),
		protoreflect.ValueOfBytes(leader.key), protoreflect.ValueOfInt64(leader.createRevision), protoreflect.ValueOfInt64(leader.lease))))
}

// readLeaderKey returns the contender in the field "leader" of request.
func readLeaderKey(request lockMessage) (contender, error) {
	field := request.getField("leader").Message()
	if !field.IsValid() {
		return contender{}, errMissingLeaderKey
	}
	leader := lockMessage{field.(*dynamicpb.Message)}
	return contender{leader.getField("key").Bytes(), leader.getField("rev").Int(), leader.getField("lease").Int()}, nil
}

func (c lockCall) proclaim(request lockMessage) error {
	leader, err := readLeaderKey(request)
	if err != nil {
		return err
	}
	put := leader.newPut(request.getField("value").Bytes())
	// Without a lease the key would outlive its leader.
	put.GetRequestPut().IgnoreLease = leader.lease == 0
	response, err := c.runIfPresent(leader, put)
	if err != nil {
		return err
	}
	if !response.Succeeded {
		return errNotLeader
	}
	return c.send(convertMessage(response.Header))
}

func (c lockCall) resign(request lockMessage) error {
	leader, err := readLeaderKey(request)
	if err != nil {
		return err
	}
	response, err := c.runIfPresent(leader, leader.newDelete())
	if err != nil {
		return err
	}
	return c.send(convertMessage(response.Header))
}

func (c lockCall) getLeader(request lockMessage) error {
	response, err := pb.NewKVClient(c.conn).Range(c.ctx, newContenderRange(request.getField("name").Bytes(), pb.RangeRequest_ASCEND))
	if err != nil {
		return err
	}
	if len(response.Kvs) == 0 {
		return errNoLeader
	}
	return c.send(convertMessage(response.Header), convertMessage(response.Kvs[0]))
}

// observe sends each leader and each of its proclamations. It watches only the leader's
// key, so a proclamation costs no read, and other contenders cost nothing.
func (c lockCall) observe(request lockMessage) error {
	query := newContenderRange(request.getField("name").Bytes(), pb.RangeRequest_ASCEND)
	var sentRevision int64
	var sentKey string
	sendLeader := func(header *pb.ResponseHeader, leader *mvccpb.KeyValue) error {
		if leader.ModRevision == sentRevision && string(leader.Key) == sentKey {
			return nil
		}
		sentKey, sentRevision, header.Revision = string(leader.Key), leader.ModRevision, max(header.Revision, leader.ModRevision)
		return c.send(convertMessage(header), convertMessage(leader))
	}
	for {
		var err error
		query.Revision, err = c.followLeader(query, sendLeader)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			// After a compaction only the current leader is known.
			query.Revision = 0
		} else if err != nil {
			return err
		}
	}
}

// followLeader passes the key that query selects, and each update of it, to sendLeader. It
// returns the revision at which that key was deleted or, without one, a contender appeared.
func (c lockCall) followLeader(query *pb.RangeRequest, sendLeader func(*pb.ResponseHeader, *mvccpb.KeyValue) error) (endRevision int64, err error) {
	response, err := pb.NewKVClient(c.conn).Range(c.ctx, query)
	if err != nil {
		return 0, err
	}
	key, end, hasLeader := query.Key, query.RangeEnd, len(response.Kvs) > 0
	if hasLeader {
		key, end = response.Kvs[0].Key, nil
		if err := sendLeader(response.Header, response.Kvs[0]); err != nil {
			return 0, err
		}
	}
	err = c.watchKeys(key, end, cmp.Or(query.Revision, response.Header.Revision)+1, func(event *mvccpb.Event) (bool, error) {
		if hasLeader && event.Type == mvccpb.Event_PUT {
			return false, sendLeader(response.Header, event.Kv)
		}
		endRevision = event.Kv.ModRevision
		return true, nil
	})
	return endRevision, err
}

// acquire creates the caller's key, and waits until no older contender is left. It keeps the value of an
// existing key unless updatesValue. If the wait fails, it deletes the key by the rules in claim.go.
func (c lockCall) acquire(name []byte, lease int64, value []byte, updatesValue bool) (_ *pb.ResponseHeader, _ contender, err error) {
	defer func() { err = c.convertRejection(err) }()
	hasLease := lease != 0
	if !hasLease {
		granted, err := pb.NewLeaseClient(c.conn).LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: defaultLockTTL})
		if err != nil {
			return nil, contender{}, err
		}
		lease, c.hasEffect = granted.ID, true
	}
	self := contender{key: formatContenderKey(name, lease), lease: lease}
	create := self.newTxnIfPresent(self.newPut(value))
	for {
		state, isCreated, err := c.runOnKey(name, self, create)
		if err != nil {
			return nil, self, err
		}
		self.createRevision, c.hasEffect = state.key.CreateRevision, true
		if !isCreated {
			if updatesValue {
				state, err = c.takeOverKeyWithValue(name, self, state, value)
			} else {
				state, err = c.takeOverKey(name, self, state)
			}
			if errors.Is(err, errSessionExpired) {
				// A failed call has deleted the key first.
				continue
			}
		}
		if err != nil || state.isOldest {
			return state.header, self, err
		}
		claimRevision := state.key.ModRevision
		c.lockToken = c.requestLockToken(name, self, claimRevision)
		header, err := c.waitUntilOldest(name, self, claimRevision)
		if c.shouldUseLockToken(err) {
			header, err = c.waitWithLockToken()
		}
		if err != nil && !errors.Is(err, errSessionExpired) {
			isDeleted := c.deleteClaimedKey(self, claimRevision, err)
			c.hasEffect = !isDeleted || !isCreated || !hasLease
		}
		return header, self, err
	}
}

// waitUntilOldest returns the header of a revision at which the call may return the key of self.
func (c lockCall) waitUntilOldest(name []byte, self contender, claimRevision int64) (*pb.ResponseHeader, error) {
	state, err := c.waitForPredecessors(name, self)
	if err == nil && state.key.ModRevision != claimRevision {
		state, err = c.takeOverKey(name, self, state)
	}
	return state.header, err
}

// waitForPredecessors returns a state in which self is the oldest contender for name.
func (c lockCall) waitForPredecessors(name []byte, self contender) (keyState, error) {
	for {
		response, err := c.runIfPresent(self, newRangeOperation(newPredecessorRange(name, self)), self.newGet())
		if err != nil {
			return keyState{}, err
		}
		if !response.Succeeded {
			return keyState{}, errSessionExpired
		}
		predecessors := response.Responses[0].GetResponseRange().Kvs
		if len(predecessors) == 0 {
			return keyState{header: response.Header, key: response.Responses[1].GetResponseRange().Kvs[0], isOldest: true}, nil
		}
		err = c.retryAfterEffect(func() error {
			return c.watchKeys(predecessors[0].Key, nil, response.Header.Revision+1, func(event *mvccpb.Event) (bool, error) {
				return event.Type == mvccpb.Event_DELETE, nil
			})
		})
		if errors.Is(err, apierror.ErrStaleToken) {
			// The next Txn makes the client log in, or fails with the error that shouldUseLockToken expects.
			_ = wait.Sleep(c.ctx, minRetryDelay) // That Txn reports the end of ctx too.
		} else if err != nil && !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return keyState{}, err
		}
	}
}

// watchKeys calls handle for each event from startRevision until it reports that it is done, or fails.
func (c lockCall) watchKeys(key, end []byte, startRevision int64, handle func(*mvccpb.Event) (isDone bool, err error)) error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream, err := pb.NewWatchClient(c.conn).Watch(ctx)
	if err != nil {
		return err
	}
	// Recv reports a failure of Send with its status.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: key, RangeEnd: end, StartRevision: startRevision},
	}})
	for {
		response, err := stream.Recv()
		switch {
		case err != nil:
			return err
		case response.CompactRevision != 0:
			return rpctypes.ErrGRPCCompacted
		case response.Canceled && response.CancelReason == rpctypes.ErrGRPCRequestTooManyRequests.Error():
			return rpctypes.ErrGRPCRequestTooManyRequests
		case response.Canceled && response.CancelReason == rpctypes.ErrGRPCInvalidAuthToken.Error():
			return rpctypes.ErrGRPCInvalidAuthToken
		case response.Canceled:
			return status.Errorf(codes.Aborted, "steadykv: the watch of %q was canceled: %s", key, response.CancelReason)
		}
		for _, event := range response.Events {
			if isDone, err := handle(event); isDone || err != nil {
				return err
			}
		}
	}
}

// runIfPresent runs operations if the key of self still has its create revision.
func (c lockCall) runIfPresent(self contender, operations ...*pb.RequestOp) (*pb.TxnResponse, error) {
	return c.runTxn(self.newTxnIfPresent(operations...))
}

func (c lockCall) runTxn(request *pb.TxnRequest) (response *pb.TxnResponse, err error) {
	err = c.retryAfterEffect(func() error {
		response, err = pb.NewKVClient(c.conn).Txn(c.ctx, request)
		return err
	})
	return response, err
}

// newTxnIfPresent runs operations if the key has c.createRevision, which is 0 for an absent key.
func (c contender) newTxnIfPresent(operations ...*pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: c.key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: c.createRevision}}},
		Success: operations,
	}
}

func (c contender) newGet() *pb.RequestOp {
	return newRangeOperation(&pb.RangeRequest{Key: c.key, KeysOnly: true})
}

func (c contender) newPut(value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: c.key, Value: value, Lease: c.lease}}}
}

func (c contender) newDelete() *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: c.key}}}
}

func newRangeOperation(request *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// newPredecessorRange selects the newest contender for name that is older than self.
func newPredecessorRange(name []byte, self contender) *pb.RangeRequest {
	query := newContenderRange(name, pb.RangeRequest_DESCEND)
	query.MaxCreateRevision, query.KeysOnly = self.createRevision-1, true
	return query
}

// newContenderRange selects the first contender for name, in order of create revision.
func newContenderRange(name []byte, order pb.RangeRequest_SortOrder) *pb.RangeRequest {
	return &pb.RangeRequest{
		Key: fmt.Appendf(nil, "%s/", name), RangeEnd: fmt.Appendf(nil, "%s%c", name, '/'+1),
		SortTarget: pb.RangeRequest_CREATE, SortOrder: order, Limit: 1,
	}
}

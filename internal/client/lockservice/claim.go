package lockservice

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Calls with the same name and lease share one key, on any member or proxy. Two rules keep
// a call that fails from deleting a key with which another has returned, however late it does so:
//
//  1. A call that writes the key while an older contender exists has a claim: the revision of
//     that write. If it fails, it deletes the key only if that is still its mod revision.
//  2. A call returns the key only if its mod revision is no other call's claim. Otherwise it
//     first writes the key again. The oldest key gets no further claim.

const (
	// deletionWaitTimeout is how long a failed call waits for the deletion of its key.
	deletionWaitTimeout = 3 * time.Second
	// maxBackgroundDeletions bounds the deletions that outlast their calls, and deletionTimeout their duration.
	maxBackgroundDeletions = 4096
	deletionTimeout        = 24 * time.Hour
	// deletionAttemptTimeout ends an attempt that got no response.
	deletionAttemptTimeout = 10 * time.Second
)

// ErrNoQuorum ends the watch on which a call waits, if its member can neither serve nor forward.
var ErrNoQuorum = status.Error(codes.Unavailable, "steadykv: this member reaches no quorum; repeat the call on another member")

// keyState is the key of a contender at the revision of header.
type keyState struct {
	header   *pb.ResponseHeader
	key      *mvccpb.KeyValue
	isOldest bool
}

// runOnKey runs request, and in the same revision reads the key of self and the oldest contender for name.
// It fails with errSessionExpired if that key does not exist.
func (c lockCall) runOnKey(name []byte, self contender, request *pb.TxnRequest) (_ keyState, hasSucceeded bool, _ error) {
	query := newContenderRange(name, pb.RangeRequest_ASCEND)
	query.KeysOnly = true
	reads := []*pb.RequestOp{self.newGet(), newRangeOperation(query)}
	response, err := c.runTxn(&pb.TxnRequest{Compare: request.Compare, Success: slices.Concat(request.Success, reads), Failure: slices.Concat(request.Failure, reads)})
	if err != nil {
		return keyState{}, false, err
	}
	results := response.Responses[len(response.Responses)-len(reads):]
	own, oldest := results[0].GetResponseRange().Kvs, results[1].GetResponseRange().Kvs
	if len(own) == 0 {
		return keyState{}, false, errSessionExpired
	}
	return keyState{header: response.Header, key: own[0], isOldest: oldest[0].CreateRevision == own[0].CreateRevision}, response.Succeeded, nil
}

// rewriteKey gives the key of self a new mod revision, which voids the claim of any other call.
func (c lockCall) rewriteKey(name []byte, self contender) (keyState, error) {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: self.key, IgnoreValue: true, IgnoreLease: true}}}
	return c.writeKey(name, self, put)
}

// writeKey runs put, or fails with errSessionExpired if the key of self has been deleted.
func (c lockCall) writeKey(name []byte, self contender, put *pb.RequestOp) (keyState, error) {
	state, isPresent, err := c.runOnKey(name, self, self.newTxnIfPresent(put))
	if err == nil && !isPresent {
		err = errSessionExpired
	}
	return state, err
}

// takeOverKey applies both rules to a key that another call has created. It does not write if
// the key was the oldest at its mod revision already, as for a repeated call that never waited.
//
// After a compaction that is unknown. A lock token then permits no write, because each compaction would permit another.
func (c lockCall) takeOverKey(name []byte, self contender, state keyState) (keyState, error) {
	if state.isOldest {
		query := newPredecessorRange(name, self)
		query.Revision = state.key.ModRevision
		response, err := c.runIfPresent(self, newRangeOperation(query))
		isCompacted := errors.Is(err, rpctypes.ErrGRPCCompacted)
		if isCompacted && c.isAuthorizedByLockToken {
			return state, rpctypes.ErrGRPCInvalidAuthToken
		}
		if err != nil && !isCompacted {
			return state, err
		}
		if response.GetSucceeded() && len(response.Responses[0].GetResponseRange().Kvs) == 0 {
			return state, nil
		}
	}
	return c.rewriteKey(name, self)
}

// takeOverKeyWithValue is takeOverKey for a key that must have value. Each Txn has value once, because of the request limit.
func (c lockCall) takeOverKeyWithValue(name []byte, self contender, state keyState, value []byte) (keyState, error) {
	response, err := c.runTxn(&pb.TxnRequest{Compare: []*pb.Compare{{Key: self.key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}}})
	if err != nil {
		return state, err
	}
	if response.Succeeded {
		return c.takeOverKey(name, self, state)
	}
	return c.writeKey(name, self, self.newPut(value))
}

func (c contender) newClaimDeletion(claimRevision int64) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: c.key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: claimRevision}}},
		Success: []*pb.RequestOp{c.newDelete()},
	}
}

// deleteClaimedKey deletes the key of self if claimRevision is its mod revision. It
// continues in the background while the cluster is unreachable or overloaded. It returns true only if it has seen that deletion.
// cause is the error of the call, which must not wait for a deletion that cannot commit.
func (c lockCall) deleteClaimedKey(self contender, claimRevision int64, cause error) bool {
	waitTimeout := deletionWaitTimeout
	if errors.Is(cause, ErrNoQuorum) {
		waitTimeout = 0
	}
	request := self.newClaimDeletion(claimRevision)
	isTransient := func(err error) bool {
		return isOverloadError(err) || status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), deletionTimeout)
	var isDeleted atomic.Bool
	finishDeletion := c.pendingDeletions.addDeletion(self.key)
	go func() {
		defer finishDeletion()
		defer cancel()
		// After any other error the key remains until its lease ends.
		_ = retryWithBackoff(ctx, isTransient, func() error {
			attemptCtx, cancelAttempt := context.WithTimeout(ctx, deletionAttemptTimeout)
			defer cancelAttempt()
			response, err := pb.NewKVClient(c.conn).Txn(attemptCtx, request)
			isDeleted.Store(err == nil && response.Succeeded)
			if c.shouldUseLockToken(err) {
				err = c.callLockTokenMethod(attemptCtx, deleteMethodName, *c.lockToken, c.schema.newMessage("Header"))
			}
			return err
		})
	}()
	select {
	case <-ctx.Done():
	case <-time.After(waitTimeout):
		if c.deletionSlots.TryAcquire(1) {
			context.AfterFunc(ctx, func() { c.deletionSlots.Release(1) })
		} else {
			cancel()
		}
	}
	return isDeleted.Load()
}

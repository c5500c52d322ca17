package lockservice

import (
	"bytes"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// tokenExpiryMargin is the time before a token's expiry at which watchContenders starts. It covers clock differences.
const tokenExpiryMargin = 10 * time.Second

type tokenExpiryKey struct{}

// WithTokenExpiry marks the result of a delegate whose token opens no further call after expiry.
func WithTokenExpiry(ctx context.Context, expiry time.Time) context.Context {
	return context.WithValue(ctx, tokenExpiryKey{}, expiry)
}

// waitAcrossTokenExpiry is waitForPredecessors, but changes to one watch before the token expires, because
// an open watch outlasts it. Only such calls do so: that watch receives the events of every contender.
func (c lockCall) waitAcrossTokenExpiry(name []byte, self contender) (state keyState, err error) {
	expiry, hasExpiry := c.ctx.Value(tokenExpiryKey{}).(time.Time)
	if !hasExpiry {
		return c.waitForPredecessors(name, self)
	}
	if delay := time.Until(expiry.Add(-tokenExpiryMargin)); delay > 0 {
		// A deadline would reach the server, which could report it before ctx ends.
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		defer time.AfterFunc(delay, cancel).Stop()
		limited := c
		limited.ctx = ctx
		if state, err = limited.waitForPredecessors(name, self); err == nil || ctx.Err() == nil || c.ctx.Err() != nil {
			return state, err
		}
	}
	err = retryWithBackoff(c.ctx, func(err error) bool { return isOverloadError(err) || errors.Is(err, rpctypes.ErrGRPCCompacted) }, func() (err error) {
		state, err = c.watchContenders(name, self)
		return err
	})
	if err != nil {
		return keyState{}, err
	}
	if current, err := c.waitForPredecessors(name, self); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		return current, err
	}
	return state, nil
}

// watchContenders is waitForPredecessors with one read and one watch.
func (c lockCall) watchContenders(name []byte, self contender) (keyState, error) {
	query := newPredecessorRange(name, self)
	query.Limit = 0
	response, err := c.runIfPresent(self, newRangeOperation(query), self.newGet())
	if err != nil {
		return keyState{}, err
	}
	if !response.Succeeded {
		return keyState{}, errSessionExpired
	}
	state := keyState{header: response.Header, key: response.Responses[1].GetResponseRange().Kvs[0], isOldest: true}
	predecessors := make(map[string]bool)
	for _, predecessor := range response.Responses[0].GetResponseRange().Kvs {
		predecessors[string(predecessor.Key)] = true
	}
	if len(predecessors) == 0 {
		return state, nil
	}
	err = c.watchResponses(query.Key, query.RangeEnd, response.Header.Revision+1, func(update *pb.WatchResponse) (bool, error) {
		// The revision that deletes the last predecessor can delete self too.
		for _, event := range update.Events {
			state.header.Revision = event.Kv.ModRevision
			switch isSelf, isDeletion := bytes.Equal(event.Kv.Key, self.key), event.Type == mvccpb.Event_DELETE; {
			case isSelf && isDeletion:
				return true, errSessionExpired
			case isSelf:
				state.key = event.Kv
			case isDeletion:
				delete(predecessors, string(event.Kv.Key))
			}
		}
		return len(predecessors) == 0, nil
	})
	return state, err
}

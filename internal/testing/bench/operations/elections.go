package operations

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	electionService = "/v3electionpb.Election/"
	lockService     = "/v3lockpb.Lock/"
	unlockCount     = 100
)

// lockMessage is an encoded message of the Lock or Election service, whose generated
// types are in etcd's server module.
type lockMessage []byte

func (m lockMessage) appendBytes(number protowire.Number, value []byte) lockMessage {
	return protowire.AppendBytes(protowire.AppendTag(m, number, protowire.BytesType), value)
}

func newLockMessage(firstField []byte) lockMessage { return lockMessage{}.appendBytes(1, firstField) }

// startLockCall sends request to method. receive returns the field after the header of the next response.
func startLockCall(ctx context.Context, client *clientv3.Client, method string, request lockMessage) (receive func() ([]byte, error), err error) {
	description := &grpc.StreamDesc{ServerStreams: method == electionService+"Observe"}
	stream, err := client.ActiveConnection().NewStream(ctx, description, method, load.GetStreamOptions()...)
	if err != nil {
		return nil, err
	}
	var message emptypb.Empty
	message.ProtoReflect().SetUnknown([]byte(request))
	return func() ([]byte, error) {
		var response emptypb.Empty
		err := stream.RecvMsg(&response)
		// RecvMsg has validated the fields.
		for fields := response.ProtoReflect().GetUnknown(); err == nil && len(fields) > 0; {
			number, _, fieldBytes := protowire.ConsumeField(fields)
			if number == 2 {
				field, _ := protowire.ConsumeBytes(fields[protowire.SizeTag(number):])
				return field, nil
			}
			fields = fields[fieldBytes:]
		}
		return nil, err
	}, stream.SendMsg(&message)
}

func callLockMethod(ctx context.Context, client *clientv3.Client, method string, request lockMessage) ([]byte, error) {
	receive, err := startLockCall(ctx, client, method, request)
	if err != nil {
		return nil, err
	}
	return receive()
}

// contest is one lock or election with t.size contenders.
type contest struct {
	*leaseSet
	name []byte
	// ctx ends with the probe, or with the first error of calls.
	ctx    context.Context
	cancel context.CancelCauseFunc
	calls  sync.WaitGroup
	// winners has the key or LeaderKey of each contender that has won.
	winners      chan []byte
	observations chan *mvccpb.KeyValue
}

func (t *probe) newContest(ctx context.Context) (*contest, error) {
	c := &contest{leaseSet: t.newLeaseSet(), name: []byte(t.prefix + "contest"), winners: make(chan []byte, t.size), observations: make(chan *mvccpb.KeyValue, t.size)}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	t.addFinalizer(func(context.Context) error {
		c.cancel(nil)
		c.calls.Wait()
		return nil
	})
	return c, load.RunParallel(ctx, t.size, concurrentRequestCount, func(ctx context.Context, i int) error { return c.grantLease(ctx, i, longTTL) })
}

// startContenders calls method with the leases from firstIndex to endIndex, and returns once their keys exist.
func (c *contest) startContenders(method string, firstIndex, endIndex int) (err error) {
	for i, id := range c.ids[firstIndex:endIndex] {
		request := protowire.AppendVarint(protowire.AppendTag(newLockMessage(c.name), 2, protowire.VarintType), uint64(id))
		c.calls.Go(func() {
			if winner, err := callLockMethod(c.ctx, c.getClient(i), method, request); err != nil {
				c.cancel(fmt.Errorf("%s: %w", method, err))
			} else {
				c.winners <- winner
			}
		})
	}
	waitErr := wait.Until(c.ctx, operationTimeout, "all contenders have a key", func() bool {
		err = c.checkKeyCount(c.ctx, endIndex)
		return !errors.Is(err, load.ErrWrongResponse)
	})
	return errors.Join(context.Cause(c.ctx), waitErr, err)
}

// receiveWinner returns the next winner, which must be the only one.
func (c *contest) receiveWinner() ([]byte, error) {
	select {
	case winner := <-c.winners:
		if len(c.winners) > 0 {
			return nil, newWrongResponse("%d contenders hold %s at once", 1+len(c.winners), c.name)
		}
		return winner, nil
	case <-c.ctx.Done():
		return nil, context.Cause(c.ctx)
	}
}

func (c *contest) observeLeaders(client *clientv3.Client) error {
	receive, err := startLockCall(c.ctx, client, electionService+"Observe", newLockMessage(c.name))
	if err != nil {
		return err
	}
	for {
		var leader mvccpb.KeyValue
		encoded, err := receive()
		if err := errors.Join(err, proto.Unmarshal(encoded, &leader)); err != nil {
			return fmt.Errorf("observe: %w", err)
		}
		select {
		case c.observations <- &leader:
		case <-c.ctx.Done():
		}
	}
}

// receiveObservations returns the leader that all observers report next.
func (c *contest) receiveObservations() (leader *mvccpb.KeyValue, err error) {
	for range c.size {
		select {
		case observed := <-c.observations:
			if leader != nil && leader.ModRevision != observed.ModRevision {
				return nil, newWrongResponse("observers reported both %v and %v", leader, observed)
			}
			leader = observed
		case <-c.ctx.Done():
			return nil, context.Cause(c.ctx)
		}
	}
	return leader, nil
}

// prepareElection times a call of the leader until all observers have its effect. value is nil for Resign.
func prepareElection(ctx context.Context, t *probe, method string, value []byte) (timedFunction, error) {
	c, err := t.newContest(ctx)
	if err == nil {
		err = c.startContenders(electionService+"Campaign", 0, 1)
	}
	if err != nil {
		return nil, err
	}
	for i := range t.size {
		c.calls.Go(func() { c.cancel(c.observeLeaders(t.getClient(i))) })
	}
	leaderKey, winnerErr := c.receiveWinner()
	previous, err := c.receiveObservations()
	if err == nil {
		// The observers are already there when the other contenders arrive.
		err = c.startContenders(electionService+"Campaign", 1, t.size)
	}
	request := newLockMessage(leaderKey)
	if value != nil {
		request = request.appendBytes(2, value)
	}
	return measureElapsed(func(ctx context.Context) error {
		if _, err := callLockMethod(ctx, t.getClient(0), electionService+method, request); err != nil {
			return err
		}
		leader, err := c.receiveObservations()
		if err == nil && (string(leader.Value) != string(value) || (leader.CreateRevision == previous.CreateRevision) != (value != nil)) {
			return newWrongResponse("%s changed the leader from %v to %v", method, previous, leader)
		}
		return err
	}), errors.Join(winnerErr, err)
}

func prepareProclamation(ctx context.Context, t *probe) (timedFunction, error) {
	return prepareElection(ctx, t, "Proclaim", []byte("proclaimed"))
}

func prepareResignation(ctx context.Context, t *probe) (timedFunction, error) {
	return prepareElection(ctx, t, "Resign", nil)
}

func prepareLockWaiters(ctx context.Context, t *probe) (timedFunction, error) {
	c, err := t.newContest(ctx)
	return measureElapsed(func(ctx context.Context) error {
		err := c.startContenders(lockService+"Lock", 0, t.size)
		for i := 0; i < min(unlockCount, t.size) && err == nil; i++ {
			var key []byte
			if key, err = c.receiveWinner(); err == nil {
				_, err = callLockMethod(ctx, t.getClient(i), lockService+"Unlock", newLockMessage(key))
			}
		}
		return err
	}), err
}

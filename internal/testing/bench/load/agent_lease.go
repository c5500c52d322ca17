package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
)

var errKeepAliveTimeout = errors.New("keepalive: clientv3 closed the channel of an unanswered lease")

// agentRenewer applies the checks of a leaseRenewer to the renewals that clientv3 sends.
type agentRenewer struct {
	*leaseRenewer
	// isAwaitingResponse is set from the first attempt of a renewal until its response.
	isAwaitingResponse bool
}

// getLiveLease returns nil if the agent has no lease or has lost it.
func (r *agentRenewer) getLiveLease() *leaseState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.leases) == 0 || r.leases[len(r.leases)-1].isLost {
		return nil
	}
	return r.leases[len(r.leases)-1]
}

func (r *agentRenewer) observeStream(stream grpc.ClientStream) grpc.ClientStream {
	r.forgetRequests()
	return keepAliveStream{stream, r}
}

type keepAliveStream struct {
	grpc.ClientStream
	renewer *agentRenewer
}

func (s keepAliveStream) SendMsg(message any) error {
	r, now := s.renewer, time.Now()
	r.mutex.Lock()
	lease := r.leasesByID[message.(*pb.LeaseKeepAliveRequest).ID]
	if !r.isAwaitingResponse {
		lease.dueAt = now
	}
	lease.sentTimes, r.isAwaitingResponse = append(lease.sentTimes, now), true
	r.mutex.Unlock()
	return s.ClientStream.SendMsg(message)
}

func (s keepAliveStream) RecvMsg(message any) error {
	r := s.renewer
	if err := s.ClientStream.RecvMsg(message); err != nil {
		if status.Code(err) != codes.Canceled {
			r.generator.counters.keepAliveStreamRestarts.Add(1)
		}
		return err
	}
	r.handleResponse(message.(*pb.LeaseKeepAliveResponse), time.Now())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isAwaitingResponse = false
	return nil
}

// startKeepAlive renews the agent's lease until it is lost or the client is
// closed. It grants one first if the agent has none.
func (a *agent) startKeepAlive(ctx context.Context) error {
	lease := a.renewer.getLiveLease()
	if lease == nil {
		if err := a.renewer.grantLease(ctx, a.client); err != nil {
			return fmt.Errorf("grant a lease: %w", err)
		}
		lease = a.renewer.getLiveLease()
	}
	a.goroutines.Go(func() {
		for ctx := a.client.Ctx(); ; a.generator.requestErrors.add(errKeepAliveTimeout) {
			responses, _ := a.client.KeepAlive(ctx, clientv3.LeaseID(lease.id)) // After an error the channel is closed.
			for range responses {
			}
			if a.renewer.getLiveLease() != lease || wait.Sleep(ctx, renewRetryInterval) != nil {
				return
			}
		}
	})
	return nil
}

// ReplaceLostLeases gives a new lease to each agent that has lost its own, so that
// every phase has the same load. No phase may be running.
func (g *Generator) ReplaceLostLeases(ctx context.Context) error {
	return RunParallel(ctx, len(g.fleet), connectWorkerCount, func(ctx context.Context, i int) error {
		if g.fleet[i].renewer.getLiveLease() != nil {
			return nil
		}
		return g.fleet[i].startKeepAlive(ctx)
	})
}

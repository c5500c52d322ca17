package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"steadykv.example/steadykv/internal/base/wait"
)

const (
	placementTimeout = 30 * time.Second
	// returnTimeout covers the hold-down of a member after a fault of a minute.
	returnTimeout         = 3 * time.Minute
	placementRetryDelay   = 10 * time.Millisecond
	restoreAttemptTimeout = time.Second
	// restoreWorkerCount paces the handshakes and the new streams of a fleet.
	restoreWorkerCount = 256
)

// streamPlacement follows which member serves the watch stream or the keepalive stream of one client.
type streamPlacement struct {
	mutex                          sync.Mutex
	initialAddress, currentAddress string
	cancelStream                   context.CancelFunc
}

// clientPlacement holds the streams of one client.
type clientPlacement struct {
	watch, keepAlive streamPlacement
	isRestoring      atomic.Bool
}

// newObserver returns an interceptor that changes nothing except during RestoreStreams.
func (client *clientPlacement) newObserver() grpc.StreamClientInterceptor {
	return func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		placement := &client.watch
		if method == pb.Lease_LeaseKeepAlive_FullMethodName {
			placement = &client.keepAlive
		} else if method != pb.Watch_Watch_FullMethodName {
			return openStream(ctx, description, connection, method, options...)
		}
		for {
			streamContext, cancel := context.WithCancel(ctx)
			stream, err := openStream(streamContext, description, connection, method, options...)
			if err != nil {
				cancel()
				return nil, err
			}
			if !client.isRestoring.Load() || placement.recordStream(stream, cancel) {
				return &placedStream{ClientStream: stream, placement: placement, cancel: cancel}, nil
			}
			cancel()
			_ = wait.Sleep(ctx, placementRetryDelay) // openStream checks ctx.
		}
	}
}

// placedStream records its member at the first response, because asking earlier
// would disable gRPC's transparent retry.
type placedStream struct {
	grpc.ClientStream
	placement  *streamPlacement
	cancel     context.CancelFunc
	isRecorded bool
}

func (s *placedStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err != nil {
		s.cancel()
	} else if !s.isRecorded {
		s.isRecorded = true
		s.placement.recordStream(s.ClientStream, s.cancel)
	}
	return err
}

func (p *streamPlacement) recordStream(stream grpc.ClientStream, cancel context.CancelFunc) (isOnInitialMember bool) {
	member, isConnected := peer.FromContext(stream.Context())
	if !isConnected {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.currentAddress, p.cancelStream = member.Addr.String(), cancel
	if p.initialAddress == "" {
		p.initialAddress = p.currentAddress
	}
	return p.currentAddress == p.initialAddress
}

// getCancelIfMoved returns nil for a stream on its initial member.
func (p *streamPlacement) getCancelIfMoved() context.CancelFunc {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.currentAddress == p.initialAddress {
		return nil
	}
	return p.cancelStream
}

// RestoreStreams undoes what earlier faults did to the clients: it ends their connection
// backoff, and moves each watch and keepalive stream back to its initial member.
// No phase may be running, and every member must serve.
func (g *Generator) RestoreStreams(ctx context.Context) error {
	if len(g.fleet) > 0 && (g.config.UsesPackage || g.fleet[0].usesSidecar) {
		// That is much faster than the end of the clients' hold-down.
		_, err := g.ReconnectAgents(ctx)
		return err
	}
	if g.config.UsesPackage {
		return g.proxies.waitUntilReturned(ctx)
	}
	watchCount := g.counters.createdWatches.Load()
	restoreContext, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	var failedCount atomic.Int64
	err := RunParallel(ctx, len(g.fleet)+len(g.allClients), restoreWorkerCount, func(_ context.Context, i int) (err error) {
		if i < len(g.allClients) {
			err = g.placements[i].restoreStreams(restoreContext, g.allClients[i].ActiveConnection())
		} else {
			a := g.fleet[i-len(g.allClients)]
			err = a.placement.restoreStreams(restoreContext, a.client.ActiveConnection())
		}
		if err != nil {
			failedCount.Add(1)
		}
		return nil
	})
	if err != nil {
		return err
	}
	failedCount.Add(int64(g.lean.restoreStreams(restoreContext)))
	err = wait.Until(restoreContext, placementTimeout, "the watches exist", func() bool { return g.counters.createdWatches.Load() >= watchCount })
	if err != nil || failedCount.Load() > 0 {
		g.Logf("after timeout=%s, %d clients have a stream that is not on its initial member, and %d of %d watches exist",
			placementTimeout, failedCount.Load(), g.counters.createdWatches.Load(), watchCount)
	}
	return ctx.Err()
}

func (client *clientPlacement) restoreStreams(ctx context.Context, connection *grpc.ClientConn) error {
	client.isRestoring.Store(true)
	defer client.isRestoring.Store(false)
	// A connection attempt that was in progress can fail and start another backoff.
	for ctx.Err() == nil {
		connection.ResetConnectBackoff()
		for _, placement := range []*streamPlacement{&client.watch, &client.keepAlive} {
			if cancel := placement.getCancelIfMoved(); cancel != nil {
				cancel()
			}
		}
		if wait.Until(ctx, restoreAttemptTimeout, "the streams are restored", func() bool {
			return client.watch.getCancelIfMoved() == nil && client.keepAlive.getCancelIfMoved() == nil
		}) == nil {
			return nil
		}
	}
	return ctx.Err()
}

package load

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"steadykv/internal/wait"
)

const (
	placementTimeout    = 20 * time.Second
	placementRetryDelay = 50 * time.Millisecond
)

// streamPlacement follows which member serves the watch stream or the keepalive stream of one client.
type streamPlacement struct {
	mutex                          sync.Mutex
	initialAddress, currentAddress string
	cancelStream                   context.CancelFunc
}

// clientPlacement holds the streams of one client.
type clientPlacement struct{ watch, keepAlive streamPlacement }

func (g *Generator) addPlacement() *clientPlacement {
	placement := new(clientPlacement)
	g.placements = append(g.placements, &placement.watch, &placement.keepAlive)
	return placement
}

// newPlacementObserver returns an interceptor that changes nothing except during RestoreStreams.
func (g *Generator) newPlacementObserver(client *clientPlacement) grpc.StreamClientInterceptor {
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
			if !g.isRestoringStreams.Load() || placement.recordStream(stream, cancel) {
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
	if p.currentAddress, p.cancelStream = member.Addr.String(), cancel; p.initialAddress == "" {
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
	g.isRestoringStreams.Store(true)
	defer g.isRestoringStreams.Store(false)
	watchCount := g.counters.createdWatches.Load()
	for _, client := range g.allClients {
		client.ActiveConnection().ResetConnectBackoff()
	}
	for _, a := range g.fleet {
		a.client.ActiveConnection().ResetConnectBackoff()
	}
	for _, placement := range g.placements {
		if cancel := placement.getCancelIfMoved(); cancel != nil {
			cancel()
		}
	}
	moved := slices.Clone(g.placements)
	if wait.Until(ctx, placementTimeout, "the streams are restored", func() bool {
		moved = slices.DeleteFunc(moved, func(p *streamPlacement) bool { return p.getCancelIfMoved() == nil })
		return len(moved) == 0 && g.counters.createdWatches.Load() >= watchCount
	}) != nil {
		g.Logf("%d streams are not on their initial member after timeout=%s", len(moved), placementTimeout)
	}
	return ctx.Err()
}

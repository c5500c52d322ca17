package load

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

// connectWorkerCount paces the first connection of the agents, which is not measured.
const connectWorkerCount = 32

// AgentConfig describes agents that each have a clientv3 client of their own.
type AgentConfig struct {
	Count int
	// WatchCount narrow watches partition the keys, as in Config.
	WatchCount int
	// Broadcasts are watched by every agent.
	Broadcasts []*Broadcast
	// UseSidecars gives each agent a proxy of its own, in this process.
	UseSidecars bool
	// ConfigureClient sets the endpoints and the credentials of one agent.
	ConfigureClient func(agentIndex int, config *clientv3.Config) error
}

// agent is one machine of a fleet. It uses clientv3's own Watcher and KeepAlive,
// so that reconnection, resumption and login are those of a real client.
type agent struct {
	generator *Generator
	config    clientv3.Config
	watches   []agentWatch
	renewer   *agentRenewer
	placement clientPlacement
	// sidecar is replaced with client, if usesSidecar is set.
	sidecar     *upstream.Cluster
	usesSidecar bool

	// clientMutex is held for reading by each request, so that a reconnection fails
	// no request in flight and delays the later ones.
	clientMutex sync.RWMutex
	client      *clientv3.Client
	// goroutines end when client is closed.
	goroutines sync.WaitGroup
}

// StartAgents connects the agents. From then on they carry the writes, reads and
// lists of every phase.
func (g *Generator) StartAgents(ctx context.Context, config AgentConfig) error {
	for agentIndex := range config.Count {
		stream := g.addWatchStream(nil, g.newNarrowWatches(agentIndex, config.Count, config.WatchCount))
		a := &agent{generator: g, renewer: &agentRenewer{leaseRenewer: g.addLeaseRenewer(nil)}}
		for i := range stream.watches {
			a.watches = append(a.watches, narrowWatch{stream, i})
		}
		for _, broadcast := range config.Broadcasts {
			a.watches = append(a.watches, broadcast.addWatch(g))
		}
		g.fleet = append(g.fleet, a)
	}
	return g.runWithProgress(ctx, "connect agents", config.Count, connectWorkerCount, func(ctx context.Context, i int) error {
		a := g.fleet[i]
		// crypto/tls buffers reads, so gRPC's own buffer would only cost memory.
		a.config = newClientConfig(nil, nil, grpc.WithReadBufferSize(0))
		a.config.Context, a.config.DialTimeout = g.backgroundContext, attemptTimeout
		if err := config.ConfigureClient(i, &a.config); err != nil {
			return err
		}
		if a.config.TLS != nil {
			a.config.TLS.VerifyConnection = g.countHandshake
		}
		a.usesSidecar = config.UseSidecars
		return a.connect(ctx)
	})
}

// ReconnectAgents makes all agents replace their clients at once, as after a
// restart of their processes. It returns when all their watches exist again, with
// the time that each agent took.
func (g *Generator) ReconnectAgents(ctx context.Context) (latency.Counts, error) {
	var durations latency.Histogram
	startTime := time.Now()
	err := RunParallel(ctx, len(g.fleet), len(g.fleet), func(ctx context.Context, i int) error {
		err := g.fleet[i].connect(ctx)
		durations.Record(time.Since(startTime), err)
		return err
	})
	return durations.GetCounts(), err
}

// DisconnectAgents closes the agents' clients. It leaves their leases.
func (g *Generator) DisconnectAgents() {
	_ = RunParallel(context.Background(), len(g.fleet), smallRequestWorkerCount, func(_ context.Context, i int) error {
		g.fleet[i].disconnect()
		return nil
	})
}

func (a *agent) disconnect() {
	if a.client != nil {
		a.client.Close()
		a.goroutines.Wait()
	}
	if a.sidecar != nil {
		a.sidecar.Close()
	}
}

func (a *agent) connect(ctx context.Context) error {
	if err := a.replaceClient(ctx); err != nil {
		return fmt.Errorf("connect to %v: %w", a.config.Endpoints, err)
	}
	if err := a.startKeepAlive(ctx); err != nil {
		return err
	}
	created := make(chan struct{}, len(a.watches))
	for _, watch := range a.watches {
		watch.skipIdleRevisions()
		a.goroutines.Go(func() { a.runWatch(watch, created) })
	}
	timeout := time.After(watchCreationTimeout)
	for range a.watches {
		select {
		case <-created:
		case <-timeout:
			return fmt.Errorf("a watch was not created within timeout=%s; errors: %v", watchCreationTimeout, a.generator.requestErrors.getCounts())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (a *agent) replaceClient(ctx context.Context) error {
	a.clientMutex.Lock()
	defer a.clientMutex.Unlock()
	a.disconnect()
	config := a.config
	if a.usesSidecar {
		var err error
		if a.sidecar, err = a.generator.proxies.addSidecar(&config); err != nil {
			return err
		}
	}
	config.DialOptions = append([]grpc.DialOption{grpc.WithChainStreamInterceptor(a.newStreamObserver(), a.placement.newObserver())}, config.DialOptions...)
	client, err := Retry(ctx, func(context.Context) (*clientv3.Client, error) { return a.generator.newLoadClient(config) })
	if err == nil {
		a.client = client
	}
	return err
}

// newStreamObserver returns an interceptor that records what clientv3 hides: the
// restarts of the watch stream, and the send time of each renewal.
func (a *agent) newStreamObserver() grpc.StreamClientInterceptor {
	hasWatchStream := false // clientv3 opens one watch stream at a time.
	return func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		switch {
		case err != nil:
		case method == pb.Lease_LeaseKeepAlive_FullMethodName:
			stream = a.renewer.observeStream(stream)
		case method == pb.Watch_Watch_FullMethodName:
			if hasWatchStream {
				a.generator.counters.watchStreamRestarts.Add(1)
			}
			hasWatchStream = true
		}
		return stream, err
	}
}

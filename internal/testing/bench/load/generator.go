package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/payload"
)

const (
	progressInterval = 5 * time.Second
	// maxStockClientsBesideLean carry only the lists and the preparation.
	maxStockClientsBesideLean = 32
)

// Generator owns a data set, its watches and its leases, and runs any number of
// phases on them, one at a time.
type Generator struct {
	config          Config
	model           *model
	monitor         *Monitor
	compressibility payload.Compressibility
	startTime       time.Time
	valueBuffers    sync.Pool

	// allClients includes clients, streamClients and those of the monitor.
	allClients []*clientv3.Client
	clients    []*clientv3.Client
	// streamClients are the agents, followed by those of the wide watches. The lean clients replace them.
	streamClients []*clientv3.Client
	watchStreams  []*watchStream
	leaseRenewers []*leaseRenewer
	proxies       proxySet
	lean          leanClients
	// fleet is empty unless StartAgents was called.
	fleet []*agent
	// placements has one element for each of allClients.
	placements []*clientPlacement

	backgroundContext context.Context
	cancelBackground  context.CancelFunc
	background        sync.WaitGroup

	phaseCount uint64
	// recentWrites covers the time since the last progress line.
	recentWrites atomic.Pointer[latency.Histogram]
	measurement  atomic.Pointer[measurement]
	// compactedRevision caches the value of compactionKey.
	compactedRevision atomic.Int64
	// uncheckedRevision is the highest revision that checkCompactedLater was given.
	uncheckedRevision atomic.Int64
	// overdueRevision was acknowledged at least Config.RequestTimeout ago.
	overdueRevision atomic.Int64
	counters        struct {
		createdWatches, watchEvents, watchStreamRestarts, keepAliveStreamRestarts, watchResyncs, lostLeases atomic.Int64
		handshakes, retries                                                                                 atomic.Int64
	}
	wrongResponses errorLog
	requestErrors  errorLog

	logMutex sync.Mutex
}

// Start connects, writes or adopts the data set, and starts the leases, the
// watches and the compactor.
func Start(ctx context.Context, config Config) (*Generator, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no endpoints")
	}
	g, err := newGenerator(config)
	if err != nil {
		return nil, err
	}
	if err := g.prepare(ctx); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func newGenerator(config Config) (*Generator, error) {
	values, err := payload.NewSource(config.Values, config.KeyCount)
	if err != nil {
		return nil, err
	}
	compressibility, err := values.MeasureCompressibility()
	if err != nil {
		return nil, err
	}
	if config.GetUsage == nil {
		config.GetUsage = newMetricsReader(config.Endpoints, config.TLS)
	}
	g := &Generator{
		config:          config,
		model:           newModel(config.Prefix+"objects/", config.KeyCount, values),
		monitor:         newMonitor(len(config.Endpoints)),
		compressibility: compressibility,
		startTime:       time.Now(),
		proxies:         proxySet{processes: map[string]ProxyCounters{}},
		valueBuffers:    sync.Pool{New: func() any { return new([]byte) }},
	}
	g.backgroundContext, g.cancelBackground = context.WithCancel(context.Background())
	return g, nil
}

func (g *Generator) prepare(ctx context.Context) error {
	for i, endpoint := range g.config.Endpoints {
		clients, err := g.addClients(1, [][]string{{endpoint}}, newConnectedClient)
		if err != nil {
			return err
		}
		g.startBackground(func(ctx context.Context) { g.monitor.pollStatus(ctx, i, clients[0]) })
	}
	endpointLists := [][]string{g.GetLoadEndpoints()}
	if len(g.config.ProxyEndpoints) > 0 {
		endpointLists = slices.Collect(slices.Chunk(g.config.ProxyEndpoints, 1))
	}
	if err := g.addLoadClients(endpointLists); err != nil {
		return err
	}
	if err := g.prepareKeys(ctx); err != nil {
		return fmt.Errorf("prepare keys on %v: %w", g.GetLoadEndpoints(), err)
	}
	if err := g.startLeases(ctx); err != nil {
		return err
	}
	if err := g.startWatches(ctx); err != nil {
		return err
	}
	g.startBackground(g.trackOverdueRevision)
	if g.config.CompactionInterval > 0 {
		g.startBackground(g.compactPeriodically)
	}
	return g.wrongResponses.getError()
}

func (g *Generator) addLoadClients(endpointLists [][]string) error {
	callClientCount, streamClientCount, leanClientCount := g.config.ClientCount, g.config.AgentCount+g.config.WideWatchCount, 0
	if g.config.UsesLeanClient {
		callClientCount, streamClientCount, leanClientCount = min(callClientCount, maxStockClientsBesideLean), 0, callClientCount+streamClientCount
	}
	leanEndpointLists := endpointLists
	if g.config.AgentsWrite {
		leanEndpointLists = slices.Collect(slices.Chunk(g.GetLoadEndpoints(), 1))
	}
	// A client of the Go package connects to few of its endpoints.
	if !g.config.UsesPackage {
		if err := CheckDescriptorLimit((callClientCount+streamClientCount)*len(endpointLists[0]) + leanClientCount*len(leanEndpointLists[0])); err != nil {
			return err
		}
	}
	clients, err := g.addClients(callClientCount+streamClientCount, endpointLists, g.newLoadClient)
	if err != nil {
		return err
	}
	g.clients, g.streamClients = clients[:callClientCount], clients[callClientCount:]
	if g.config.UsesLeanClient {
		return g.startLeanClients(leanEndpointLists)
	}
	return nil
}

func (g *Generator) addClients(count int, endpointLists [][]string, newClient func(clientv3.Config) (*clientv3.Client, error)) ([]*clientv3.Client, error) {
	for i := range count {
		placement := new(clientPlacement)
		client, err := newClient(newClientConfig(endpointLists[i%len(endpointLists)], g.config.TLS, grpc.WithChainStreamInterceptor(placement.newObserver())))
		if err != nil {
			return nil, err
		}
		g.allClients, g.placements = append(g.allClients, client), append(g.placements, placement)
	}
	return g.allClients[len(g.allClients)-count:], nil
}

func (g *Generator) startBackground(run func(context.Context)) {
	g.background.Go(func() { run(g.backgroundContext) })
}

func (g *Generator) stopBackground() {
	g.lean.close()
	g.cancelBackground()
	g.background.Wait()
	g.DisconnectAgents()
}

// Close stops all activity and closes the connections. It leaves the keys.
func (g *Generator) Close() {
	g.stopBackground()
	for _, client := range g.allClients {
		client.Close()
	}
	g.proxies.close()
}

// GetConfig returns the workload.
func (g *Generator) GetConfig() Config { return g.config }

// GetCompressibility returns the compression ratios of the values.
func (g *Generator) GetCompressibility() payload.Compressibility { return g.compressibility }

// GetMonitor returns the view of the cluster's leadership.
func (g *Generator) GetMonitor() *Monitor { return g.monitor }

// GetLoadEndpoints returns the endpoints that carry the load.
func (g *Generator) GetLoadEndpoints() []string {
	if len(g.config.ProxyEndpoints) > 0 {
		return g.config.ProxyEndpoints
	}
	if g.config.SingleEndpoint != "" {
		return []string{g.config.SingleEndpoint}
	}
	if len(g.config.ReplicaEndpoints) > 0 {
		return g.config.ReplicaEndpoints
	}
	return g.config.Endpoints
}

func (g *Generator) getClient(index int) *clientv3.Client { return g.clients[index%len(g.clients)] }

// GetClient returns a client for requests that prepare a run.
func (g *Generator) GetClient() *clientv3.Client { return g.getClient(0) }

// Logf writes a status line.
func (g *Generator) Logf(format string, values ...any) {
	g.logMutex.Lock()
	defer g.logMutex.Unlock()
	fmt.Fprintf(g.config.Progress, "[%6.1fs] %s\n", time.Since(g.startTime).Seconds(), fmt.Sprintf(format, values...))
}

// CallPeriodically calls report every interval until stop is called, which waits
// for a running call.
func CallPeriodically(interval time.Duration, report func()) (stop func()) {
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for ticks := time.Tick(interval); ; report() {
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(stopped)
		group.Wait()
	})
}

// runWithProgress is RunParallel with status lines.
func (g *Generator) runWithProgress(ctx context.Context, description string, taskCount, workerCount int, task func(context.Context, int) error) error {
	if taskCount == 0 {
		return nil
	}
	var finishedCount atomic.Int64
	defer CallPeriodically(progressInterval, func() {
		g.Logf("%s: %d%%", description, 100*finishedCount.Load()/int64(taskCount))
	})()
	startTime := time.Now()
	err := RunParallel(ctx, taskCount, workerCount, func(ctx context.Context, index int) error {
		defer finishedCount.Add(1)
		return task(ctx, index)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	g.Logf("%s: done in %s", description, time.Since(startTime).Round(time.Millisecond))
	return nil
}

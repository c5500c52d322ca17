package load

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/app/proxy"
	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/client/embedded"
	"steadykv.example/steadykv/internal/client/upstream"
)

// ProxyCounters holds sums over proxies, or over clients of the Go package. Those and sidecars share the generator's process, so their CPUSeconds is 0.
type ProxyCounters struct {
	Calls           int64   `json:"calls"`
	HedgedCopies    int64   `json:"hedged_copies"`
	FailoverCopies  int64   `json:"failover_copies"`
	UnknownOutcomes int64   `json:"unknown_outcomes"`
	Dials           int64   `json:"dials"`
	Switches        int64   `json:"switches"`
	CPUSeconds      float64 `json:"cpu_seconds"`
	// These are counted only in the generator's process.
	Pings       int64 `json:"pings"`
	Probes      int64 `json:"probes"`
	StreamMoves int64 `json:"stream_moves"`
}

// ParseProxyCounters reads the response of a proxy to GET /metrics.
func ParseProxyCounters(metrics string) ProxyCounters {
	parseCounter := func(name string) int64 { return int64(ParseMetric(metrics, "steadykv_proxy_"+name+"_total")) }
	return ProxyCounters{
		parseCounter("calls"), parseCounter("hedged_copies"), parseCounter("failover_copies"), parseCounter("unknown_outcomes"),
		parseCounter("dials"), parseCounter("switches"), ParseMetric(metrics, "process_cpu_seconds_total"), 0, 0, 0,
	}
}

// Add adds factor times other.
func (c *ProxyCounters) Add(other ProxyCounters, factor int64) {
	c.Calls += factor * other.Calls
	c.HedgedCopies += factor * other.HedgedCopies
	c.FailoverCopies += factor * other.FailoverCopies
	c.UnknownOutcomes += factor * other.UnknownOutcomes
	c.Dials += factor * other.Dials
	c.Switches += factor * other.Switches
	c.Pings += factor * other.Pings
	c.Probes += factor * other.Probes
	c.StreamMoves += factor * other.StreamMoves
	c.CPUSeconds += float64(factor) * other.CPUSeconds
}

// GetCopyPercentage returns the copies for each 100 calls.
func (c ProxyCounters) GetCopyPercentage() float64 {
	return 100 * float64(c.HedgedCopies+c.FailoverCopies) / float64(c.Calls)
}

func (c ProxyCounters) String() string {
	return fmt.Sprintf("%d calls; %d hedged and %d failover copies (%.2f%%); %d unknown outcomes; %d dials; %d switches; %d pings; %d probes; %d stream moves",
		c.Calls, c.HedgedCopies, c.FailoverCopies, c.GetCopyPercentage(), c.UnknownOutcomes, c.Dials, c.Switches, c.Pings, c.Probes, c.StreamMoves)
}

// proxySet is the proxies that carry a Generator's load.
type proxySet struct {
	mutex sync.Mutex
	// processes has the latest counters of each of Config.ProxyEndpoints.
	processes map[string]ProxyCounters
	// server is nil until an agent has a sidecar.
	server *proxy.Sidecars
	// clusters are those of the sidecars, or of the clients of the Go package.
	clusters []*upstream.Cluster
}

func (p *proxySet) readCounters(endpoints []string) (total ProxyCounters) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	for _, endpoint := range endpoints {
		if metrics, err := localcluster.SendRequest(ctx, NewHTTPClient(nil), http.MethodGet, endpoint+"/metrics", nil); err == nil {
			p.processes[endpoint] = ParseProxyCounters(string(metrics))
		}
		total.Add(p.processes[endpoint], 1)
	}
	for _, cluster := range p.clusters {
		s := cluster.GetStatistics()
		total.Add(ProxyCounters{
			int64(s.Calls), int64(s.HedgedCopies), int64(s.FailoverCopies), int64(s.UnknownOutcomes), int64(s.Dials), int64(s.Switches), 0,
			int64(s.Pings), int64(s.Probes), int64(s.StreamMoves),
		}, 1)
	}
	return total
}

// addSidecar starts a proxy with the endpoints and the certificate of config, and makes config use it.
func (p *proxySet) addSidecar(config *clientv3.Config) (*upstream.Cluster, error) {
	sidecar, err := upstream.New(upstream.Config{Endpoints: config.Endpoints, TLS: config.TLS})
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clusters = append(p.clusters, sidecar)
	if p.server == nil {
		p.server = proxy.NewSidecars()
	}
	config.Endpoints, config.TLS = []string{"http://localhost"}, nil
	config.DialOptions = append(slices.Clip(config.DialOptions), grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return p.server.Connect(sidecar), nil }))
	return sidecar, nil
}

// newPackageClient is failover.New, and counts the client's copies.
func (p *proxySet) newPackageClient(config clientv3.Config, zone string) (*clientv3.Client, error) {
	client, cluster, err := embedded.NewClient(config, zone)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clusters = append(p.clusters, cluster)
	return client, nil
}

// waitUntilReturned waits until each client uses the member that it did before any fault.
func (p *proxySet) waitUntilReturned(ctx context.Context) error {
	return wait.Until(ctx, returnTimeout, "the clients have returned to their members", func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return !slices.ContainsFunc(p.clusters, func(cluster *upstream.Cluster) bool { return cluster.GetStatistics().IsDisplaced })
	})
}

func (p *proxySet) close() {
	for _, cluster := range p.clusters {
		cluster.Close()
	}
	if p.server != nil {
		p.server.Close()
	}
}

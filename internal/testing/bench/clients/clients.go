// Package clients runs the clients and front ends that differ from clientv3 with all
// endpoints, and counts what fails. The members must serve cleartext.
//
// Each client holds a lease with a key and watches a second key, which it puts and gets
// in turn. Calls are open loop, so a slow failure counts as much as a fast one. Patroni
// runs the cycle of a primary instead, and a failed cycle would demote PostgreSQL.
package clients

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/testing/bench/load"
)

// Kind is a client library with its way to the cluster.
type Kind string

// The kinds of client. Client i of a kind starts with Config.Endpoints[i], modulo their number.
const (
	// Patroni has all endpoints and uses one at a time.
	Patroni Kind = "patroni"
	// PythonEtcd3, JSON and SingleEndpoint, which is clientv3, have one endpoint.
	PythonEtcd3    Kind = "python-etcd3"
	JSON           Kind = "json"
	SingleEndpoint Kind = "single-endpoint"
	// RoundRobin is grpc-go with all endpoints and without clientv3's interceptors.
	RoundRobin Kind = "round-robin"
	// HAProxyTCP, HAProxyHTTP2 and DNSName are clientv3 behind that front end.
	// DNSName needs endpoints that have one port.
	HAProxyTCP   Kind = "haproxy-tcp"
	HAProxyHTTP2 Kind = "haproxy-http2"
	DNSName      Kind = "dns-name"
)

// ListKinds returns all kinds.
func ListKinds() []Kind {
	return []Kind{Patroni, PythonEtcd3, JSON, SingleEndpoint, RoundRobin, HAProxyTCP, HAProxyHTTP2, DNSName}
}

// Config describes a Set. A field that is 0 has the default in its comment.
type Config struct {
	Endpoints []string
	Kinds     []Kind
	// ClientCount is the number of clients of each kind: one per endpoint.
	ClientCount int
	// CallInterval is the time between the calls of one client: 100 ms.
	CallInterval time.Duration
	// CallTimeout is 5 s. Patroni's retry_timeout is twice that.
	CallTimeout time.Duration
	// LeaseTTL is 30 s. A lease is renewed after a third of it.
	LeaseTTL time.Duration
	// DefersCalls delays the calls and renewals until Set.BeginCalls.
	DefersCalls bool
}

// Set is a number of running clients of each kind.
type Set struct {
	config Config
	// observer has all endpoints, and reads the leases' keys.
	observer *clientv3.Client
	groups   []*group
	// BeginCalls ends deferral. It may be called repeatedly.
	BeginCalls context.CancelFunc
	deferral   context.Context
}

// group holds the clients of one kind.
type group struct {
	recorder
	prefix   string
	leaseIDs []int64
	// stopClients end the calls and wait for those in flight. closeFrontEnd, if set, follows them.
	stopClients   []func() error
	closeFrontEnd func()
}

// Start returns when every client has its lease. The error wraps
// errors.ErrUnsupported if a kind lacks its program or does not suit the endpoints.
func Start(ctx context.Context, config Config) (s *Set, err error) {
	config.ClientCount, config.CallInterval = cmp.Or(config.ClientCount, len(config.Endpoints)), cmp.Or(config.CallInterval, 100*time.Millisecond)
	config.CallTimeout, config.LeaseTTL = cmp.Or(config.CallTimeout, 5*time.Second), cmp.Or(config.LeaseTTL, 30*time.Second)
	s = &Set{config: config}
	s.deferral, s.BeginCalls = context.WithCancel(context.Background())
	if !config.DefersCalls {
		s.BeginCalls()
	}
	if s.observer, err = load.NewClient(config.Endpoints, nil); err != nil {
		return nil, err
	}
	var starts errgroup.Group
	for _, kind := range config.Kinds {
		g := &group{recorder: recorder{result: Result{Kind: kind, Errors: map[string]int64{}}}, prefix: "/steadykv-bench-clients/" + rand.Text() + "/"}
		s.groups = append(s.groups, g)
		starts.Go(func() error {
			if err := s.startGroup(ctx, g, kind); err != nil {
				return fmt.Errorf("start clients of kind %s: %w", kind, err)
			}
			return nil
		})
	}
	if err := starts.Wait(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Set) startGroup(ctx context.Context, g *group, kind Kind) (err error) {
	addresses := make([]string, len(s.config.Endpoints))
	for i, endpoint := range s.config.Endpoints {
		addresses[i] = strings.TrimPrefix(endpoint, "http://")
	}
	if kind == HAProxyTCP || kind == HAProxyHTTP2 {
		proxy, err := StartHAProxy(addresses, kind == HAProxyHTTP2)
		if err != nil {
			return err
		}
		addresses, g.closeFrontEnd = []string{proxy.Address}, proxy.Close
	}
	for i := range s.config.ClientCount {
		first := i % len(addresses)
		stop, err := startClient(ctx, kind, client{s.config, s.deferral, &g.recorder, slices.Concat(addresses[first:], addresses[:first]), fmt.Sprintf("%s%d/", g.prefix, i)})
		if err != nil {
			return err
		}
		g.stopClients = append(g.stopClients, stop)
	}
	g.leaseIDs, err = s.readLeaseIDs(ctx, g)
	if err == nil && len(g.leaseIDs) != s.config.ClientCount {
		err = fmt.Errorf("%d leases have a key, expected %d", len(g.leaseIDs), s.config.ClientCount)
	}
	return err
}

// client holds the parameters of one client.
type client struct {
	config   Config
	deferral context.Context
	recorder *recorder
	// addresses holds HOST:PORT of the client's first member, and then of the others.
	addresses []string
	prefix    string
}

func startClient(ctx context.Context, kind Kind, c client) (stop func() error, err error) {
	var library library
	switch kind {
	case Patroni, PythonEtcd3:
		return c.startPython(ctx, kind)
	case JSON:
		library = newJSONLibrary(c.addresses[0], c.config.CallTimeout)
	case RoundRobin:
		library, err = newRoundRobinLibrary(c.addresses)
	case DNSName:
		library, err = newDNSLibrary(c.addresses)
	case SingleEndpoint, HAProxyTCP, HAProxyHTTP2:
		library, err = newClientv3Library(c.addresses[0])
	default:
		err = fmt.Errorf("expected one of the kinds %v", ListKinds())
	}
	if err != nil {
		return nil, err
	}
	return c.startWorkload(ctx, library)
}

func (s *Set) readLeaseIDs(ctx context.Context, g *group) (ids []int64, err error) {
	response, err := load.Retry(ctx, func(ctx context.Context) (*clientv3.GetResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, s.config.CallTimeout)
		defer cancel()
		return s.observer.Get(ctx, g.prefix, clientv3.WithPrefix())
	})
	if err != nil {
		return nil, fmt.Errorf("read the leases' keys: %w", err)
	}
	for _, keyValue := range response.Kvs {
		if keyValue.Lease != 0 && !slices.Contains(ids, keyValue.Lease) {
			ids = append(ids, keyValue.Lease)
		}
	}
	return ids, nil
}

// GetResults returns the counts so far, without the lost leases, in the order of Config.Kinds.
func (s *Set) GetResults() []Result {
	results := make([]Result, len(s.groups))
	for i, g := range s.groups {
		results[i] = g.getResult()
	}
	return results
}

// Stop counts the lost leases, for which the cluster must have a quorum, and closes the set.
func (s *Set) Stop(ctx context.Context) ([]Result, error) {
	err := load.RunParallel(ctx, len(s.groups), len(s.groups), func(ctx context.Context, i int) error {
		g := s.groups[i]
		remainingIDs, err := s.readLeaseIDs(ctx, g)
		g.setLostLeases(len(slices.DeleteFunc(g.leaseIDs, func(id int64) bool { return slices.Contains(remainingIDs, id) })))
		return err
	})
	err = errors.Join(err, s.Close())
	return s.GetResults(), err
}

// Close waits for the calls in flight, and ends the clients. It may be called repeatedly.
func (s *Set) Close() error {
	s.BeginCalls()
	var stops errgroup.Group
	for _, g := range s.groups {
		for _, stop := range g.stopClients {
			stops.Go(stop)
		}
	}
	err := stops.Wait()
	for _, g := range s.groups {
		if g.closeFrontEnd != nil {
			g.closeFrontEnd()
		}
		g.stopClients, g.closeFrontEnd = nil, nil
	}
	s.observer.Close()
	return err
}

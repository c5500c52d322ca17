package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// Values of --network.
const (
	networkLoopback   = "loopback"
	networkNamespaces = "namespaces"
	networkAuto       = "auto"
)

// options holds the flags that all subcommands share. A subcommand changes the
// defaults before it calls register.
type options struct {
	workload               load.Config
	scale                  float64
	shardIndex, shardCount int
	useSingleEndpoint      bool
	timing                 scenario.Timing
	runCount               int

	servers []string
	testbed testbed.Config
	network string
	tlsInfo transport.TLSInfo

	proxyCount   int
	proxy        string
	replicaCount int

	jsonPath        string
	outputDirectory string
	isCompact       bool
}

func newOptions() *options {
	return &options{
		workload: load.NewReferenceConfig(),
		timing:   scenario.Timing{Warmup: 15 * time.Second, Duration: time.Minute},
		scale:    1,
		runCount: 1,
		servers:  []string{"steadykv"},
		testbed:  testbed.Config{MemberCount: 5, DataRoot: os.TempDir()},
		network:  networkLoopback,
	}
}

func (o *options) registerLocalCluster(flags *pflag.FlagSet) {
	flags.StringArrayVar(&o.servers, "server", o.servers, `server to start, as "[KEY=VALUE ...] EXECUTABLE [FLAG ...]"; repeat to compare. etcd gets GOGC=400, its share of the CPUs and a large quota`)
	flags.IntVar(&o.testbed.MemberCount, "members", o.testbed.MemberCount, "number of members to start")
	flags.StringSliceVar(&o.testbed.MemberCPUs, "member-cpus", nil, "the CPU or range of CPUs of each member, such as 0-1,2-3,4-5; a shorter list repeats")
	flags.BoolVar(&o.testbed.UsePeerTLS, "peer-tls", false, "encrypt the peer links; needs --network loopback")
	flags.StringVar(&o.testbed.DataRoot, "data-root", o.testbed.DataRoot, "parent of the temporary data directories")
	flags.StringVar(&o.testbed.LogDirectory, "log-dir", "", "directory that retains the members' logs")
	flags.StringVar(&o.network, "network", o.network, "loopback, namespaces (real packet loss; needs root, iproute2 and nftables) or auto")
	flags.DurationSliceVar(&o.testbed.PeerRoundTrips, "peer-round-trips", nil, "by member, what its peer link adds to every round trip from its start on; needs namespaces")
	flags.DurationSliceVar(&o.testbed.ClientRoundTrips, "client-round-trips", nil, "the same for the client links")
	flags.UintVar(&o.testbed.PeerMegabits, "peer-mbit", 0, "cap on every member's peer link, in Mbit/s each way; needs namespaces")
	flags.IntSliceVar(&o.testbed.Zones.Sizes, "zones", nil, "number of members in each zone, such as 2,2,1")
	flags.DurationVar(&o.testbed.Zones.RoundTrip, "zone-round-trip", 0, "what is added to the round trip between members of different zones; needs namespaces")
}

func (o *options) registerReplicaCPUs(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.testbed.ReplicaCPUs, "replica-cpus", nil, "the CPUs of each replica, in the form of --member-cpus")
}

func (o *options) registerExternalCluster(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.workload.Endpoints, "endpoints", nil, "client URLs of all members of a running cluster")
	flags.StringVar(&o.tlsInfo.TrustedCAFile, "cacert", "", "CA bundle that verifies the endpoints")
	flags.StringVar(&o.tlsInfo.CertFile, "cert", "", "client certificate")
	flags.StringVar(&o.tlsInfo.KeyFile, "key", "", "client key")
	flags.IntVar(&o.shardCount, "shard-count", 1, "number of generator processes that divide the load")
	flags.IntVar(&o.shardIndex, "shard-index", 0, "this process's part of the load, from 0")
}

func (o *options) registerCompact(flags *pflag.FlagSet) {
	flags.BoolVar(&o.isCompact, "compact", false, "end the output with one short line per measurement")
}

// register adds the flags for the workload, the timing and the output.
func (o *options) register(flags *pflag.FlagSet) {
	flags.SortFlags = false
	w := &o.workload
	flags.DurationVar(&o.timing.Duration, "duration", o.timing.Duration, "length of a measurement")
	flags.DurationVar(&o.timing.Warmup, "warmup", o.timing.Warmup, "unmeasured load before the first measurement on a cluster")
	flags.IntVar(&o.runCount, "runs", o.runCount, "number of repetitions")
	flags.BoolVar(&o.testbed.HasBaselineFsync, "baseline-fsync", o.testbed.HasBaselineFsync, "add p50 2 ms, p99 8 ms to every member's syncs")
	flags.BoolVar(&o.useSingleEndpoint, "single-endpoint", false, "send all load to the first member, and make it the victim of each fault")
	flags.IntVar(&o.proxyCount, "proxies", 0, "number of proxies to start; each client then uses one of them")
	flags.BoolVar(&w.UsesPackage, "package", false, "connect with the Go package failover instead of clientv3.New")
	flags.StringVar(&o.proxy, "proxy", "steadykv", "executable of the proxies, in the form of --server")
	flags.StringSliceVar(&w.ProxyEndpoints, "proxy-endpoints", nil, "with --endpoints, the http:// URLs of running proxies that carry the load")
	flags.StringVar(&o.jsonPath, "json", "", `file for all figures as JSON, or "-" for one line on standard output`)
	flags.StringVar(&o.outputDirectory, "output-dir", o.outputDirectory, "directory for report.md, report.json and plots")

	flags.Float64Var(&o.scale, "scale", o.scale, "factor for the defaults of --keys, --write-rate, --read-rate, --list-keys, --watches, --leases and --agents")
	flags.IntVar(&w.KeyCount, "keys", w.KeyCount, "number of keys")
	flags.Float64Var(&w.WriteRate, "write-rate", w.WriteRate, "compare-and-swap writes per second")
	flags.Float64Var(&w.ReadRate, "read-rate", w.ReadRate, "linearizable reads per second")
	flags.Float64Var(&w.ListRate, "list-rate", w.ListRate, "paginated lists per second")
	flags.IntVar(&w.ListKeyCount, "list-keys", w.ListKeyCount, "keys per list")
	flags.IntVar(&w.ListPageSize, "list-page-size", w.ListPageSize, "keys per page")
	flags.IntVar(&w.Values.MeanBytes, "value-size", w.Values.MeanBytes, "mean value size in bytes; sizes range from 0.1 to 5 times that")
	flags.BoolVar(&w.Values.IsFixedSize, "fixed-value-size", false, "give every value exactly --value-size bytes")
	flags.BoolVar(&w.Values.IsRandom, "random-values", false, "use incompressible values")
	flags.IntVar(&w.Values.RewriteInterval, "rewrite-interval", w.Values.RewriteInterval, "writes to a key per full rewrite; the others are small edits")
	flags.Float64Var(&w.ZipfExponent, "zipf-exponent", w.ZipfExponent, "skew of key popularity")
	flags.Float64Var(&w.DeleteShare, "delete-share", w.DeleteShare, "fraction of writes that delete a key")
	flags.Float64Var(&w.ConflictShare, "conflict-share", w.ConflictShare, "fraction of writes with a stale compare")
	flags.IntVar(&w.WatchCount, "watches", w.WatchCount, "narrow watches, which partition the keys")
	flags.IntVar(&w.WideWatchCount, "wide-watches", w.WideWatchCount, "wide watches with prev_kv")
	flags.Float64Var(&w.WideWatchShare, "wide-watch-share", w.WideWatchShare, "fraction of the keys in each wide watch")
	flags.IntVar(&w.LeaseCount, "leases", w.LeaseCount, "leases, each with one key")
	flags.DurationVar(&w.LeaseTTL, "lease-ttl", w.LeaseTTL, "TTL of the leases")
	flags.DurationVar(&w.RenewInterval, "renew-interval", w.RenewInterval, "time between renewals of a lease")
	flags.DurationVar(&w.CompactionInterval, "compaction-interval", w.CompactionInterval, "period of compaction at the previous round's revision; 0 disables it")
	flags.IntVar(&w.ClientCount, "clients", w.ClientCount, "clients for writes, reads and lists")
	flags.BoolVar(&w.UsesLeanClient, "lean-client", false, "replace clientv3 by a client that needs far less CPU time, for loads beyond 30,000 writes/s; without TLS")
	flags.IntVar(&w.AgentCount, "agents", w.AgentCount, "clients for narrow watches and leases")
	flags.DurationVar(&w.RequestTimeout, "request-timeout", w.RequestTimeout, "time after which a request has failed")
	flags.IntVar(&w.MaxInFlight, "max-in-flight", w.MaxInFlight, "writes in flight beyond which a write fails without being sent")
	flags.StringVar(&w.Prefix, "prefix", w.Prefix, "key prefix; a complete data set under it is reused")
	flags.Uint64Var(&w.Seed, "seed", w.Seed, "seed of the arrival times and key choices")
}

// resolveWorkload applies --scale to the flags that were not given, then the shard.
func (o *options) resolveWorkload(command *cobra.Command) error {
	if o.scale <= 0 || o.runCount < 1 || o.timing.Duration < time.Second {
		return fmt.Errorf("--scale=%g, --runs=%d, --duration=%s, expected a positive scale, at least 1 run and at least 1s", o.scale, o.runCount, o.timing.Duration)
	}
	explicitValues := map[string]string{}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if kind := flag.Value.Type(); kind == "int" || kind == "float64" {
			explicitValues[flag.Name] = flag.Value.String()
		}
	})
	o.workload.Scale(o.scale)
	for name, value := range explicitValues {
		if err := command.Flags().Set(name, value); err != nil {
			return err
		}
	}
	o.workload.Progress = command.ErrOrStderr()
	if command.Flags().Lookup("shard-count") != nil {
		if err := o.workload.SelectShard(o.shardIndex, o.shardCount); err != nil {
			return err
		}
	}
	return o.workload.Validate()
}

func (o *options) buildTargets(command *cobra.Command) ([]scenario.Target, error) {
	o.testbed.UseFaults = o.testbed.UseFaults || o.testbed.HasBaselineFsync
	target := scenario.Target{Label: "cluster", Testbed: o.testbed, Load: o.workload, UseSingleEndpoint: o.useSingleEndpoint, ReplicaCount: o.replicaCount}
	if err := o.resolveProxies(&target); err != nil {
		return nil, err
	}
	if len(o.workload.Endpoints) > 0 {
		if command.Flags().Changed("server") {
			return nil, errors.New("--endpoints and --server exclude each other")
		}
		var err error
		target.Load.Endpoints, target.Load.TLS, err = o.resolveEndpoints()
		return []scenario.Target{target}, err
	}
	var targets []scenario.Target
	for i, specification := range o.servers {
		server, err := testbed.ParseServer(specification, o.testbed.MemberCount)
		if err != nil {
			return nil, fmt.Errorf("--server %q: %w", specification, err)
		}
		if slices.ContainsFunc(targets, func(t scenario.Target) bool { return t.Label == server.Label }) {
			server.Label = fmt.Sprintf("%s-%d", server.Label, i+1)
		}
		target.Label, target.Testbed.Server = server.Label, server
		targets = append(targets, target)
	}
	return targets, nil
}

func (o *options) resolveProxies(target *scenario.Target) (err error) {
	switch isExternal := len(o.workload.Endpoints) > 0; {
	case isExternal && o.proxyCount > 0, !isExternal && len(o.workload.ProxyEndpoints) > 0:
		return errors.New("use --proxy-endpoints with --endpoints, and --proxies without")
	case o.useSingleEndpoint && o.proxyCount+len(o.workload.ProxyEndpoints) > 0:
		return errors.New("--single-endpoint excludes proxies")
	case o.proxyCount > 0:
		target.ProxyCount = o.proxyCount
		target.Proxy, err = testbed.ParseServer(o.proxy, o.proxyCount)
	}
	return err
}

// resolveEndpoints adds the scheme to endpoints that lack one.
func (o *options) resolveEndpoints() (endpoints []string, tlsConfig *tls.Config, err error) {
	scheme := "http://"
	if o.tlsInfo.TrustedCAFile != "" || o.tlsInfo.CertFile != "" {
		scheme = "https://"
		tlsConfig, err = o.tlsInfo.ClientConfig()
	}
	for _, endpoint := range o.workload.Endpoints {
		endpoints = append(endpoints, addScheme(scheme, endpoint))
	}
	return endpoints, tlsConfig, err
}

func addScheme(scheme, endpoint string) string {
	if strings.Contains(endpoint, "://") {
		return endpoint
	}
	return scheme + endpoint
}

// resolveNetwork decides whether the members get network namespaces.
func (o *options) resolveNetwork(command *cobra.Command) error {
	if !slices.Contains([]string{networkLoopback, networkNamespaces, networkAuto}, o.network) {
		return fmt.Errorf("--network=%q, expected loopback, namespaces or auto", o.network)
	}
	needsLoopback := o.replicaCount > 0 || o.testbed.UsePeerTLS
	if needsLoopback && o.network == networkNamespaces {
		return errors.New("--replicas and --peer-tls need --network loopback")
	}
	if needsLoopback || o.network == networkLoopback || len(o.workload.Endpoints) > 0 {
		return nil
	}
	err := testbed.CheckNamespaceSupport()
	o.testbed.UseNamespaces = err == nil
	if err != nil && o.network == networkAuto {
		command.PrintErrf("using loopback and in-process link shaping: %v\n", err)
		return nil
	}
	return err
}

// runWithTargets resolves the flags and calls run, in a private network
// namespace if the members need namespaces.
func (o *options) runWithTargets(command *cobra.Command, run func([]scenario.Target) error) error {
	if err := errors.Join(o.resolveWorkload(command), o.resolveNetwork(command)); err != nil {
		return err
	}
	targets, err := o.buildTargets(command)
	if err != nil {
		return err
	}
	if o.testbed.UseNamespaces && !testbed.IsInPrivateNetwork() {
		return runInPrivateNetwork(command.Context())
	}
	if len(o.workload.Endpoints) == 0 {
		shareCPUsWithServers()
	}
	return run(targets)
}

// runAlternately calls measure for each target in turn, --runs times. It
// continues after an error unless the command was interrupted.
func (o *options) runAlternately(command *cobra.Command, targets []scenario.Target, measure func(scenario.Target) error) error {
	var err error
	for _, target := range slices.Repeat(targets, o.runCount) {
		if measureErr := measure(target); measureErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", target.Label, measureErr))
		}
		if command.Context().Err() != nil {
			break
		}
	}
	return err
}

// Package load offers open-loop load to an etcd-compatible cluster and checks
// every response.
//
// A Generator is the only writer of the keys under its prefix and has at most
// one write in flight per key. It therefore knows, to within that one write,
// what each read and each watch event must contain.
package load

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"steadykv.example/steadykv/internal/testing/bench/payload"
)

// maxKeyCount keeps key indexes within keyDigits and below zipfScatterPrime.
const maxKeyCount = 999_999_999

// Config describes a workload and its target.
type Config struct {
	// Endpoints are the client URLs of all members.
	Endpoints []string `json:"-"`
	// SingleEndpoint, if set, is the only endpoint that carries load.
	SingleEndpoint string      `json:"single_endpoint,omitempty"`
	TLS            *tls.Config `json:"-"`
	// ProxyEndpoints, if any, carry the load in place of the members. Each client uses one of them.
	ProxyEndpoints []string `json:"-"`
	// ReplicaEndpoints, if any, likewise carry it. Each client has all of them.
	ReplicaEndpoints []string `json:"-"`
	// Prefix contains every key that the generator writes, except compactionKey.
	Prefix string `json:"prefix"`
	Seed   uint64 `json:"seed"`

	KeyCount int            `json:"keys"`
	Values   payload.Config `json:"values"`
	// ZipfExponent is the skew of key popularity. It must be above 1.
	ZipfExponent float64 `json:"zipf_exponent"`
	// DeleteShare is the fraction of writes that delete a key. The next write to
	// that key creates it.
	DeleteShare float64 `json:"delete_share"`
	// ConflictShare is the fraction of writes whose compare is stale on purpose.
	ConflictShare float64 `json:"conflict_share"`

	// Rates are per second.
	WriteRate float64 `json:"write_rate"`
	ReadRate  float64 `json:"read_rate"`
	ListRate  float64 `json:"list_rate"`
	// ListKeyCount is the size of the key range of one list.
	ListKeyCount int `json:"list_keys"`
	ListPageSize int `json:"list_page_size"`

	// WatchCount narrow watches partition the keys, so that each write reaches one
	// of them. With more watches than keys, each watches a single key.
	WatchCount int `json:"watches"`
	// WideWatchCount watches ask for prev_kv, each on WideWatchShare of the keys
	// and on a connection of its own.
	WideWatchCount int     `json:"wide_watches"`
	WideWatchShare float64 `json:"wide_watch_share"`

	LeaseCount    int           `json:"leases"`
	LeaseTTL      time.Duration `json:"lease_ttl_ns"`
	RenewInterval time.Duration `json:"renew_interval_ns"`

	// CompactionInterval is the period of compaction at the previous round's
	// revision, as in Kubernetes. Zero disables it.
	CompactionInterval time.Duration `json:"compaction_interval_ns"`

	// ClientCount clients carry writes, reads and lists. AgentCount further
	// clients carry the narrow watches and the leases. Each client has one
	// connection per endpoint.
	ClientCount    int           `json:"clients"`
	AgentCount     int           `json:"agents"`
	RequestTimeout time.Duration `json:"request_timeout_ns"`
	// UsesLeanClient replaces clientv3 for the writes, point reads, watches and renewals, which saves most of the
	// generator's CPU time. It is off because the promises are made to stock clients. Turn it on for loads
	// at which the generator would compete with the members. See journal/lean-generator.md.
	UsesLeanClient bool `json:"lean_client,omitempty"`
	// AgentsWrite gives each lean client a single connection, and makes the agents send the writes and point reads.
	AgentsWrite bool `json:"agents_write,omitempty"`
	// UsesPackage replaces clientv3.New by the constructor of package failover, for all clients that carry load.
	UsesPackage bool `json:"package,omitempty"`
	// Zone is the one that those clients prefer, if any.
	Zone string `json:"-"`
	// MaxInFlight bounds the writes in flight, and likewise the reads and the
	// lists. A request beyond it fails without being sent.
	MaxInFlight int `json:"max_in_flight"`

	// Progress receives status lines.
	Progress io.Writer `json:"-"`
	// GetUsage returns the resource consumption of each member. If it is nil, CPU
	// time and resident memory come from the members' /metrics.
	GetUsage func() []MemberUsage `json:"-"`
}

// NewReferenceConfig returns the load of a platform with 40,000 machines.
func NewReferenceConfig() Config {
	return Config{
		Prefix:             "/steadykv-bench/",
		Seed:               1,
		KeyCount:           2_000_000,
		Values:             payload.Config{MeanBytes: 4000, RewriteInterval: 4},
		ZipfExponent:       1.01,
		DeleteShare:        0.02,
		ConflictShare:      0.01,
		WriteRate:          15_000,
		ReadRate:           3_000,
		ListRate:           1,
		ListKeyCount:       5_000,
		ListPageSize:       500,
		WatchCount:         300_000,
		WideWatchCount:     4,
		WideWatchShare:     0.25,
		LeaseCount:         40_000,
		LeaseTTL:           30 * time.Second,
		RenewInterval:      10 * time.Second,
		CompactionInterval: 5 * time.Minute,
		ClientCount:        32,
		AgentCount:         200,
		RequestTimeout:     5 * time.Second,
		MaxInFlight:        110_000,
		Progress:           io.Discard,
	}
}

// ScaleCount multiplies count by factor and rounds up, so that a positive count
// stays positive.
func ScaleCount(count int, factor float64) int { return int(math.Ceil(float64(count) * factor)) }

// Scale multiplies the parameters that grow with the number of machines.
func (c *Config) Scale(factor float64) {
	for _, count := range []*int{&c.KeyCount, &c.WatchCount, &c.LeaseCount, &c.AgentCount, &c.ListKeyCount} {
		*count = ScaleCount(*count, factor)
	}
	c.WriteRate *= factor
	c.ReadRate *= factor
}

// SelectShard reduces the load to part shardIndex of shardCount, under a prefix
// of its own. Only shard 0 compacts.
func (c *Config) SelectShard(shardIndex, shardCount int) error {
	if shardIndex < 0 || shardIndex >= shardCount {
		return fmt.Errorf("shard index is %d, expected at least 0 and less than the shard count %d", shardIndex, shardCount)
	}
	if shardCount == 1 {
		return nil
	}
	c.Scale(1 / float64(shardCount))
	c.Prefix += fmt.Sprintf("shard-%d/", shardIndex)
	c.Seed += uint64(shardIndex)
	if shardIndex > 0 {
		c.CompactionInterval = 0
	}
	return nil
}

// Validate reports every parameter that is out of range.
func (c *Config) Validate() error {
	var err error
	require := func(isValid bool, format string, values ...any) {
		if !isValid {
			err = errors.Join(err, fmt.Errorf(format, values...))
		}
	}
	isShare := func(share float64) bool { return share >= 0 && share <= 1 }
	require(c.KeyCount >= 1 && c.KeyCount <= maxKeyCount, "keys=%d, expected 1 to %d", c.KeyCount, maxKeyCount)
	require(c.ZipfExponent > 1, "zipf exponent=%g, expected more than 1", c.ZipfExponent)
	require(isShare(c.DeleteShare) && isShare(c.ConflictShare) && isShare(c.WideWatchShare),
		"delete share=%g, conflict share=%g, wide watch share=%g, expected 0 to 1", c.DeleteShare, c.ConflictShare, c.WideWatchShare)
	require(c.WriteRate >= 0 && c.ReadRate >= 0 && c.ListRate >= 0,
		"write rate=%g, read rate=%g, list rate=%g, expected at least 0", c.WriteRate, c.ReadRate, c.ListRate)
	require(min(c.WatchCount, c.WideWatchCount, c.LeaseCount) >= 0,
		"watches=%d, wide watches=%d, leases=%d, expected at least 0", c.WatchCount, c.WideWatchCount, c.LeaseCount)
	require(min(c.ClientCount, c.AgentCount, c.ListKeyCount, c.ListPageSize) >= 1,
		"clients=%d, agents=%d, list keys=%d, list page size=%d, expected at least 1", c.ClientCount, c.AgentCount, c.ListKeyCount, c.ListPageSize)
	require(c.RenewInterval > 0 && c.RenewInterval < c.LeaseTTL && c.LeaseTTL%time.Second == 0,
		"renew interval=%s, lease TTL=%s, expected a positive interval below a TTL of whole seconds", c.RenewInterval, c.LeaseTTL)
	require(c.RequestTimeout > 0 && c.MaxInFlight > 0, "request timeout=%s, max in flight=%d, expected positive values", c.RequestTimeout, c.MaxInFlight)
	require(!c.UsesPackage || !c.UsesLeanClient && c.SingleEndpoint == "" && len(c.ProxyEndpoints) == 0, "the Go package excludes the lean client, a single endpoint and proxies")
	require(!c.AgentsWrite || c.UsesLeanClient, "agents that write need the lean client")
	return err
}

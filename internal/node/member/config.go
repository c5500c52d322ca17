package member

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// Config has the settings of one member. A zero duration or size selects the default.
type Config struct {
	Name string
	// FS holds DataDirectory. MarkerDirectory is on the operating system's file system.
	FS              vfs.FS
	DataDirectory   string
	MarkerDirectory string
	// HostRecordDirectory, unless empty, keeps the host records across a reboot.
	HostRecordDirectory string
	// FollowsDiskFailure is true if an earlier Member of this process ended after a failed write or sync.
	FollowsDiskFailure bool
	// MemoryShortage, unless nil, has ended an earlier Member of this process. This one loads nothing, and only reports it.
	MemoryShortage *MemoryShortage
	// IsRestart is true if an earlier Member of this process has used DataDirectory.
	IsRestart bool

	// ListenPeerURLs are each bound for TCP and UDP.
	ListenPeerURLs []string
	// ClientURLs are the advertised client URLs.
	ClientURLs []string
	// Zone is empty for a member without one.
	Zone string
	// PeerServerTLS and PeerClientTLS are both nil without peer TLS.
	PeerServerTLS, PeerClientTLS *tls.Config
	// GetPeerAuthorities, if set, replaces the RootCAs of PeerClientTLS at each dial.
	GetPeerAuthorities func() *x509.CertPool
	// MayBeClient is described in transport.Config.
	MayBeClient func(tls.ConnectionState) bool
	// ListPeerAuthorities, if set, returns formation.HostRecord.Authorities.
	ListPeerAuthorities func() []string

	// InitialCluster includes this member under Name. It, InitialClusterToken and
	// JoinsExistingCluster give a new data directory its identity, and serve to detect a wrong one.
	InitialCluster       []formation.Peer
	InitialClusterToken  string
	JoinsExistingCluster bool
	// The next four fields are described in package config.
	AdvertisePeerURLs         []string
	HasOutdatedInitialCluster bool
	FormationError            error
	PeerLocalAddress          netip.Addr
	// HasForceFlag is true if the process was started with --force-new-cluster.
	HasForceFlag bool
	// DescribeExpiredCertificates, unless nil, returns errors for Status without blocking.
	DescribeExpiredCertificates func() []string
	// ReusesPorts is that of transport.Config.
	ReusesPorts bool
	// MaxLearners and EnableLeaseCheckpoints are those of replica.Config.
	MaxLearners            int
	EnableLeaseCheckpoints bool

	// InitialCopyLimit applies to a cluster that this member forms, also from a restored directory.
	InitialCopyLimit raft.CopyLimit
	// MaxClusterVersion holds the cluster version down.
	MaxClusterVersion version.Cluster

	HeartbeatInterval time.Duration
	ElectionTimeout   time.Duration
	// QuotaBytes, if positive, limits the retained keys and values. If negative, memory and disk size set no quota either.
	QuotaBytes int64
	// Limits defaults to admission.ReadLimits.
	Limits admission.Limits
	// MaxUnsyncedBytes bounds the log entries that wait in memory for the local disk.
	MaxUnsyncedBytes int
	// MaxLogBytes bounds the log entries that are kept in memory for followers.
	MaxLogBytes int
	// SegmentBytes is the size of a log segment.
	SegmentBytes int
	// MaxWatchFragmentBytes is the size at which a watch response may be fragmented.
	MaxWatchFragmentBytes int
	// MaxWatchQueueBytes and MaxWatcherBytes are MaxTotalBytes and MaxWatcherBytes of watch.Config.
	MaxWatchQueueBytes, MaxWatcherBytes int
	// AutoCompactionPeriod or AutoCompactionRevisions, if not zero, is the history to retain.
	AutoCompactionPeriod    time.Duration
	AutoCompactionRevisions int64

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

func (c *Config) getMaxVersion() version.Cluster {
	return cmp.Or(c.MaxClusterVersion, version.MaxCluster)
}

// getOwnURLs returns this member's entry in --initial-cluster, which is empty if the flags give no peer URL.
func (c *Config) getOwnURLs() []string {
	for _, peer := range c.InitialCluster {
		if peer.Name == c.Name {
			return peer.PeerURLs
		}
	}
	return nil
}

func (c *Config) listOthers(peers []formation.Peer) []formation.Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer formation.Peer) bool { return peer.Name == c.Name })
}

func (c *Config) listPeerAuthorities() []string {
	if c.ListPeerAuthorities == nil {
		return nil
	}
	return c.ListPeerAuthorities()
}

func (c *Config) describeInitialMember(listed []formation.Peer) formation.InitialMember {
	return formation.InitialMember{Name: c.Name, Token: c.InitialClusterToken, Authorities: c.listPeerAuthorities(), Listed: listed}
}

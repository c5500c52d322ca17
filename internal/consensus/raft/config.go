package raft

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

const (
	defaultHeartbeatInterval = 20 * time.Millisecond
	defaultElectionTimeout   = 200 * time.Millisecond
	// minHeartbeatsPerTimeout is etcd's lowest ratio of the election timeout to the heartbeat interval.
	minHeartbeatsPerTimeout = 5
	// maxHeartbeatGap bounds the time between heartbeats, so that a follower with the default timeouts keeps any leader.
	maxHeartbeatGap = defaultElectionTimeout / 2
)

// Config holds a core's parameters. A zero duration or size selects the default.
type Config struct {
	ID uint64
	// Incarnation identifies this process. It is random and not 0.
	Incarnation uint64
	// InitialConfiguration applies until the state machine or the log has one.
	InitialConfiguration *Configuration
	// IsInitialMember says that this very process formed the cluster, so that its
	// empty disk is complete. It overrides Restored.DiskStatus.
	IsInitialMember bool
	// FirstGeneration identifies the data directory until it draws a generation.
	FirstGeneration uint64
	// MaxVersion holds the cluster version down. It defaults to version.MaxCluster.
	MaxVersion version.Cluster
	Random     *rand.Rand
	// ReadWallClock orders the terms and revisions of recoveries. It is optional, and no timer uses it.
	ReadWallClock func() time.Time
	// ReadRevisionClock, unless nil, replaces it for revisions. It is later while this member knows a revision that is ahead of it.
	ReadRevisionClock func() time.Time
	// RevisionRecord may be nil.
	RevisionRecord RevisionRecord
	// GetReinstatementMicros, unless nil, returns the Unix time at which an operator returned to this
	// cluster from one that had replaced it, or 0. The revision must then jump past those of that cluster.
	GetReinstatementMicros func() uint64
	// DiskLog, unless nil, supplies the entries that have left the memory.
	DiskLog DiskLog
	// GetWindowLimit, unless nil, lowers MaxInflightBytes for one follower.
	GetWindowLimit func(peer uint64) int
	// Logger may be nil.
	Logger *slog.Logger

	// HeartbeatInterval defaults to 20 ms.
	HeartbeatInterval time.Duration
	// ElectionTimeout defaults to 200 ms, or to five heartbeat intervals if that is longer.
	// It is the unit of most timeouts, to which the core adds measured round trips.
	ElectionTimeout time.Duration
	// MinInactivityTimeout is the shortest silence for which a leader is replaced. It defaults
	// to ElectionTimeout if that is set, and otherwise to 3.5 heartbeat intervals and at least 70 ms.
	MinInactivityTimeout time.Duration
	// MaxLogBytes bounds the entries kept in memory for followers. It defaults to
	// 512 MiB. Entries that every member has on disk are kept up to an eighth of it.
	MaxLogBytes int
	// MaxUnsyncedBytes bounds the entries that await the local disk. It defaults to 256 MiB.
	MaxUnsyncedBytes int
	// MaxInflightBytes bounds the entries sent to one follower and not yet received. It defaults to 16 MiB.
	MaxInflightBytes int
	// MaxAppendBytes bounds the entries of one message, which holds at least one. It defaults to 1 MiB.
	MaxAppendBytes int
	// CatchUpBytesPerSecond is what a source adds to the rate of its commits for learners with a backlog. It defaults to 32 MiB.
	CatchUpBytesPerSecond int
}

// WithDefaults returns c with the default for each zero value.
func (c Config) WithDefaults() Config {
	c.MaxVersion = cmp.Or(c.MaxVersion, version.MaxCluster)
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, defaultHeartbeatInterval)
	c.MinInactivityTimeout = cmp.Or(c.MinInactivityTimeout, c.ElectionTimeout, max(c.HeartbeatInterval, defaultHeartbeatInterval)*7/2)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, max(defaultElectionTimeout, minHeartbeatsPerTimeout*c.HeartbeatInterval))
	c.MaxLogBytes = cmp.Or(c.MaxLogBytes, 512<<20)
	c.MaxUnsyncedBytes = cmp.Or(c.MaxUnsyncedBytes, 256<<20)
	c.MaxInflightBytes = cmp.Or(c.MaxInflightBytes, 16<<20)
	c.MaxAppendBytes = cmp.Or(c.MaxAppendBytes, 1<<20)
	c.CatchUpBytesPerSecond = cmp.Or(c.CatchUpBytesPerSecond, 32<<20)
	if c.GetWindowLimit == nil {
		c.GetWindowLimit = func(uint64) int { return math.MaxInt }
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	return c
}

// getMarginUnit returns the unit of the margins that extend a failover. A raised
// ElectionTimeout already contains the operator's margin, so it is not multiplied.
func (c *Config) getMarginUnit() time.Duration { return min(c.ElectionTimeout, defaultElectionTimeout) }

// getMargin returns count margin units.
func (c *Config) getMargin(count float64) time.Duration {
	return time.Duration(count * float64(c.getMarginUnit()))
}

// Restored is the state that storage recovered.
type Restored struct {
	HardState HardState
	// DiskStatus is the restart marker's health status. The core uses the less
	// trusted of it and HardState.DiskStatus.
	DiskStatus DiskStatus
	Applied    Position
	// Entries is contiguous and starts at or before Applied.Index+1. All of it is durable.
	Entries     []*Entry
	IsImporting bool
	// Recoveries has the recovery entries that release 0.4.0 stored below cluster version 3.
	Recoveries []RecoveryEntry
	// ImportRecoveries is an earlier result of Core.ListImportRecoveries.
	ImportRecoveries []RecoveryEntry
}

package sim

import (
	"time"

	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/storage"
)

// parameters are drawn once per run. The sizes are tiny, so that checkpoints,
// cleaning, trimming and imports occur within seconds.
type parameters struct {
	initialMemberCount            int
	raft                          raft.Config
	health                        health.Config
	routing                       routing.Config
	forwarding                    replica.ForwardingConfig
	storage                       storage.Config
	watch                         watch.Config
	requestTimeout, maxBatchDelay time.Duration
	maxExpiryCost                 int
	chunkBytes                    int
	// smallRoundBytes is snapshot.ReceiverConfig.SmallRoundBytes.
	smallRoundBytes int64

	// The latencies are limits for drawLatency.
	stepLatency, applyLatency, backgroundLatency, syncLatency, linkLatency time.Duration

	keyCount, maxValueBytes             int
	requestInterval, compactionInterval time.Duration

	// maxFaultLength bounds the duration of one fault.
	faultDuration, faultInterval, maxFaultLength time.Duration
	// triggerProbability is the chance of an extra fault at each handoff, election, compaction and cutover.
	triggerProbability float64
	// holdProbability is the chance that a process holds the cluster version at version.MinCluster, so that it rises during the faults or never.
	holdProbability float64
	// omitsCompareHints makes every hint of a compare missing, as an outdated one is.
	omitsCompareHints bool
	// checkpointProbability is the chance that a process has the LeaseCheckpoint gate.
	checkpointProbability float64
	// initialCopyLimit, unless nil, founds the cluster at version.MaxCluster with that limit.
	initialCopyLimit *raft.CopyLimit
	// learnerCount hosts after the first initialMemberCount found the cluster as permanent learners.
	learnerCount int
	// zones[i] is the zone of hosts[i], and of every maxHosts-th host after it.
	zones [maxHosts]string
	// sharesClientInterface gives the client links the faults of the peer links.
	sharesClientInterface bool
}

func (s *simulation) drawParameters() parameters {
	const kibibyte = 1 << 10
	segmentBytes := choose(s, 4, 8, 32) * kibibyte
	drawn := parameters{
		initialMemberCount: choose(s, 1, 2, 2, 3, 3, 3, 3, 3, 5, 5, 5, 5),
		raft: raft.Config{
			ElectionTimeout:  choose[time.Duration](s, 100, 0, 0) * time.Millisecond,
			MaxLogBytes:      choose(s, 4, 8, 32, 1024) * kibibyte,
			MaxUnsyncedBytes: choose(s, 8, 32, 1024) * kibibyte,
			MaxInflightBytes: choose(s, 2, 8, 1024) * kibibyte,
			MaxAppendBytes:   choose(s, 1, 512, 64*kibibyte),
		},
		health:  health.Config{HealthyWindow: choose[time.Duration](s, 300, 2000) * time.Millisecond},
		routing: routing.Config{HoldDown: choose(s, 200*time.Millisecond, 0), MinTakeoverByteRate: 1},
		storage: storage.Config{
			Directory: "/data", SegmentBytes: segmentBytes, MinReplayBytes: int64(choose(s, 1, 2, 6) * segmentBytes),
			StepBytes: choose(s, 256, 4*kibibyte), RestoredLogBytes: choose(s, 1, 2*kibibyte, 1024*kibibyte),
			PoolHorizon: choose(s, time.Nanosecond, time.Nanosecond, 0),
			Machine: state.Config{
				MaxSessions: choose(s, maxHosts+2, 0),
				Store: mvcc.Config{
					RecentHistoryBytes: choose[int64](s, 1, 2*kibibyte, 0), BatchKeys: choose(s, 1, 4, 0), StepBytes: choose(s, 256, 4*kibibyte),
				},
			},
		},
		watch: watch.Config{
			MaxStreamBytes: choose(s, 2*kibibyte, 16*kibibyte, 0), MaxResponseBytes: choose(s, 1, kibibyte, 0),
			MaxStepChanges: choose(s, 2, 8, 0), MaxStepBytes: choose(s, 256, 0),
		},
		requestTimeout:  choose[time.Duration](s, 300, 1500, 7000) * time.Millisecond,
		maxBatchDelay:   choose[time.Duration](s, 0, 1500, 1500, 8000) * time.Microsecond,
		chunkBytes:      choose(s, 256, kibibyte, 32*kibibyte),
		smallRoundBytes: choose[int64](s, 4, 64) * kibibyte,

		stepLatency:       choose[time.Duration](s, 100, 1000) * time.Microsecond,
		applyLatency:      choose[time.Duration](s, 50, 500, 3000) * time.Microsecond,
		backgroundLatency: choose[time.Duration](s, 200, 1000, 4000) * time.Microsecond,
		syncLatency:       choose[time.Duration](s, 200, 4000, 15000) * time.Microsecond,
		linkLatency:       choose[time.Duration](s, 100, 1000, 4000) * time.Microsecond,

		keyCount:           choose(s, 3, 12, 48),
		maxValueBytes:      choose(s, 16, 300, 1500),
		requestInterval:    choose[time.Duration](s, 8, 15, 40) * time.Millisecond,
		compactionInterval: choose[time.Duration](s, 150, 600, 5000) * time.Millisecond,

		faultDuration:      choose[time.Duration](s, 3, 4, 6) * time.Second,
		faultInterval:      choose[time.Duration](s, 40, 100, 250, 700) * time.Millisecond,
		maxFaultLength:     choose[time.Duration](s, 300, 1000, 2500) * time.Millisecond,
		triggerProbability: choose(s, 0, 0.1, 0.4),
		holdProbability:    choose(s, 0, 0, 0, 0.3),
	}
	if store := &drawn.storage.Machine.Store; store.RecentHistoryBytes == 2*kibibyte {
		// The index alone exceeds this limit, which leaves 1 KiB for values.
		store.MemoryBytes = 16 * kibibyte
	} else {
		// The ring wraps and overflows often. With the memory limit, almost no revision fits into it.
		store.ChangeRingBytes = 16 * store.StepBytes
	}
	return drawn
}

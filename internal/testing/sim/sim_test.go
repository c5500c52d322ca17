package sim

import (
	"bytes"
	"flag"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Uint64("seeds", defaultSeedCount, "the number of seeds of TestSeeds")
	isTraced  = flag.Bool("trace-run", false, "print the faults and the members' logs")
)

const (
	defaultSeedCount = 250
	// maxReportedFailures ends TestSeeds early.
	maxReportedFailures = 20
)

// runSeeds runs count seeds from first on all cores, until visit returns false. Calls of visit do not overlap.
func runSeeds(first, count uint64, options Options, visit func(seed uint64, result Result) bool) {
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				result := Run(first+offset, options)
				mutex.Lock()
				if !visit(first+offset, result) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func newTestOptions() (options Options) {
	if *isTraced {
		options.Trace = os.Stdout
	}
	return options
}

func TestSeeds(t *testing.T) {
	totals, failureCount := map[string]int{}, 0
	runSeeds(*firstSeed, *seedCount, newTestOptions(), func(seed uint64, result Result) bool {
		for name, count := range result.Counters {
			totals[name] += count
		}
		if result.Violation != nil {
			failureCount++
			t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run TestSeeds -v -seed %d -seeds 1 -trace-run", seed, result.Violation, seed)
		}
		return failureCount < maxReportedFailures
	})
	if t.Failed() {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
	if *seedCount < defaultSeedCount {
		return
	}
	for _, name := range listRequiredCounters() {
		if totals[name] == 0 {
			t.Errorf("%q did not occur in %d seeds", name, *seedCount)
		}
	}
}

// listRequiredCounters returns the faults and code paths that the default seeds must reach.
func listRequiredCounters() []string {
	names := []string{
		"write acknowledged", "write refused", "write with unknown outcome", "duplicate batch dropped", "write to a full disk",
		"read answered", "historical read", "read needs a peer", "compaction", "checkpoint", "relocated bytes",
		"batch damaged in transit", "catch-up message damaged in transit",
		"watch event", "watch compacted", "watch history from a peer",
		"election skipped revisions", "read of a skipped revision", "watch from a skipped revision ended",
		"proxied write acknowledged", "proxied write with unknown outcome", "write repeated in a new session", "proxy trial",
		"copy answered from its slot", "copy answered from compacted history", "watch stream moved", "watch fragment", "renewal relayed",
		"copy refused: steadykv: unknown session", "copy refused: steadykv: the slot of this request ID holds another write",
		"renewal acknowledged", "renewal of an ended lease", "lease expired", "lease checkpoint",
		"elected after election_timeout", "elected after handoff", "elected after quorum_lost", "synced entries overwritten",
		"start with a disk that is verified", "start with a disk that is unverified", "start with a disk that is stale",
		"start with a token", "token verified a disk", "replaced disk became stale", "two disks rolled back", "copy limit changed", "operator accepted old disks",
		"restarted member promoted", "damaged disk repaired", "quarantine", "exit after a disk error", "operator accepted disks",
		"crash within a step", "crash during recovery", "datagram duplicated or reordered", "membership changed", "removed member stopped",
		"entries read from the disk", "import finished", "import resumed after a restart", "import during a backfill", "transfer interrupted", "backfill finished",
		"transient error: open", "transient error: read", "transient error: write", "transient error: create",
		"learner fed by the leader", "learner fed by a follower", "learner fed by a learner", "fault during source switch",
		"entry forwarded by a follower", "reference resolved", "late copy supplied by the leader",
		"fault during handoff", "fault during election", "fault during catch-up", "fault during compaction",
	}
	for _, candidate := range listFaults() {
		names = append(names, "fault: "+candidate.name)
	}
	for _, candidate := range listPermanentFaults() {
		names = append(names, "faulty minority: "+candidate.name)
	}
	return names
}

func TestSameSeedGivesSameRun(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(12) {
		var firstTrace, secondTrace bytes.Buffer
		untraced, first, second := Run(seed, Options{}), Run(seed, Options{Trace: &firstTrace}), Run(seed, Options{Trace: &secondTrace})
		if !reflect.DeepEqual(untraced, first) || !reflect.DeepEqual(first, second) || !bytes.Equal(firstTrace.Bytes(), secondTrace.Bytes()) {
			t.Errorf("seed %d: three runs differ; their digests are %x, %x and %x", seed, untraced.Digest, first.Digest, second.Digest)
		}
		if digests[first.Digest] {
			t.Errorf("seed %d has the digest %x of an earlier seed", seed, first.Digest)
		}
		digests[first.Digest] = true
	}
}

func TestChecksFindPlantedDefects(t *testing.T) {
	const maxSeedCount = 3000
	for _, test := range []struct {
		name     string
		defect   defect
		property string
	}{
		{"acknowledge before sync", defectAcknowledgeBeforeSync, "durable on a majority"},
		{"vote before sync", defectVoteBeforeSync, "durable vote"},
		{"skip sync", defectSkipSync, "synced data survives"},
		{"trust every disk", defectTrustEveryDisk, "one entry per index"},
		{"forget term", defectForgetTerm, "one leader per term"},
		{"form alone", defectFormAlone, "one leader per term"},
		{"read without confirmation", defectReadWithoutConfirmation, "linearizable reads"},
		{"redirect after timeout", defectRedirectAfterTimeout, "refusal has no effect"},
		{"retry as new proposal", defectRetryAsNewProposal, "exactly once"},
		{"renew locally", defectRenewLocally, "no renewal after expiry"},
		{"fast clock", defectFastClock, "full TTL"},
		{"resume watch from now", defectResumeWatchFromNow, "complete watches"},
		{"report gap as compacted", defectReportGapAsCompacted, "no false compaction"},
		{"hide revision gaps", defectHideRevisionGaps, oneMeaning},
		{"skip maintenance", defectSkipMaintenance, "bounded disk"},
		{"abandon import", defectAbandonImport, "full liveness"},
		{"claim named generation", defectClaimNamedGeneration, "replaced disk is not trusted"},
		{"keep marker beside token", defectKeepMarkerBesideToken, "one proof per disk"},
		{"ignore caller deadline", defectIgnoreCallerDeadline, "abandoned write order"},
		{"keep floor", defectKeepFloor, "abandoned write order"},
		{"pass first refusal", defectPassFirstRejection, "refusal has no effect"},
		{"new ID after first refusal", defectNewIDAfterFirstRejection, "exactly once"},
		{"loss is refusal", defectLossIsRejection, "refusal has no effect"},
		{"reuse sequence", defectReuseSequence, "equal state"},
		{"move watch without revision", defectMoveWatchWithoutRevision, "complete watches"},
		{"keep old renewal answers", defectKeepOldRenewalResponses, "streams continue"},
	} {
		t.Run(test.name, func(t *testing.T) {
			isFound, otherProperties := false, map[string]int{}
			runSeeds(1, maxSeedCount, Options{defect: test.defect}, func(seed uint64, result Result) bool {
				if result.Violation != nil && result.Violation.Property == test.property {
					isFound = true
					t.Logf("found by seed %d", seed)
				} else if result.Violation != nil {
					otherProperties[result.Violation.Property]++
				}
				return !isFound
			})
			if !isFound {
				t.Errorf("%d seeds did not violate %q; other violations: %v", maxSeedCount, test.property, otherProperties)
			}
		})
	}
}

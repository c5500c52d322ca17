package raft

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/version"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 280, "number of seeds of TestRandomFaults")
)

// faultRun injects random faults into a cluster. A recoverable run corrupts one
// disk at a time and must become live again. Any other run corrupts disks without
// limit and checks safety only. Both have at most as many undetected old disks as canRestoreCopy allows.
type faultRun struct {
	*testCluster
	isRecoverable bool
	lossPercent   int
	maxDelay      time.Duration
	blockedLinks  map[[2]uint64]bool
	backups       map[uint64]testDisk
	// oldNodes has the nodes with a rolled-back disk, until they are promoted or found stale.
	oldNodes map[*testNode]bool
	change   *Change
	// weights gives each seed its own mix of actions.
	weights []int
}

func TestRandomFaults(t *testing.T) {
	const shardCount = 16
	for shard := range uint64(shardCount) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			var commitCount, termCount, readCount, importCount int
			for seed := *firstSeed + shard; seed < *firstSeed+*seedCount; seed += shardCount {
				c := runRandomFaults(t, seed)
				commitCount, termCount = commitCount+len(c.committed), termCount+len(c.leaderIncarnations)
				readCount, importCount = readCount+c.confirmedReadCount, importCount+c.importCount
			}
			t.Logf("commits=%d leaders=%d reads=%d imports=%d", commitCount, termCount, readCount, importCount)
			if *seedCount >= 280 && min(commitCount, termCount, readCount, importCount) == 0 {
				t.Error("the runs did not exercise commits, elections, reads and imports")
			}
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) *testCluster {
	scale := 1 << (seed / 7 % 5)
	template := Config{MaxLogBytes: 1000 * scale, MaxUnsyncedBytes: 1500 * scale, MaxInflightBytes: 400 * scale, MaxAppendBytes: 150 * scale}
	r := &faultRun{
		testCluster:  newTestCluster(t, []int{1, 2, 3, 3, 3, 5, 5}[seed%7], seed, template),
		blockedLinks: map[[2]uint64]bool{}, backups: map[uint64]testDisk{}, oldNodes: map[*testNode]bool{},
	}
	r.name = fmt.Sprintf("go test ./internal/consensus/raft -run TestRandomFaults -seeds 1 -first-seed %d", seed)
	defer func() {
		if failure := recover(); failure != nil {
			t.Log(r.name)
			panic(failure)
		}
	}()
	r.stepDuration, r.isRecoverable, r.route = 5*time.Millisecond, r.random.IntN(3) > 0, r.routeMessage
	r.holdPercent = []int{0, 0, 0, 30}[r.random.IntN(4)]
	if r.holdPercent > 0 {
		r.nodes[0].core.config.MaxVersion = version.MinCluster
	}
	actions := r.listActions()
	for index := range actions {
		for range []int{0, 1, 1, 4}[r.random.IntN(4)] {
			r.weights = append(r.weights, index)
		}
	}
	faultPercent := 2 + r.random.IntN(15)
	for range 2500 {
		if len(r.weights) > 0 && r.random.IntN(100) < faultPercent {
			actions[r.weights[r.random.IntN(len(r.weights))]](r.drawNode())
		}
		if r.random.IntN(100) < 3 {
			r.repair(r.drawNode())
		}
		if r.random.IntN(300) == 0 {
			r.repairAll()
		}
		r.stepWorkload()
	}
	if r.isRecoverable {
		r.checkRecovery()
	}
	return r.testCluster
}

func (r *faultRun) drawNode() *testNode { return r.nodes[r.random.IntN(len(r.nodes))] }

func (r *faultRun) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit) + 1))
}

func (r *faultRun) routeMessage(message *Message) time.Duration {
	switch {
	case r.blockedLinks[[2]uint64{message.From, message.To}] || r.random.IntN(100) < r.lossPercent:
		return -1
	case r.maxDelay > 0 && r.random.IntN(50) == 0:
		return r.drawDuration(3 * time.Second)
	default:
		return r.drawDuration(r.maxDelay)
	}
}

func (r *faultRun) listActions() []func(*testNode) {
	whenRunning := func(action func(*testNode)) func(*testNode) {
		return func(node *testNode) {
			if node.core != nil && !node.isPaused {
				action(node)
			}
		}
	}
	return []func(*testNode){
		r.crashDuringWrite,
		func(node *testNode) { r.crashDuringWrite(node); r.start(node) },
		func(node *testNode) { r.crashDuringWrite(node); r.cutPower(node) },
		func(*testNode) {
			if r.random.IntN(5) == 0 {
				r.cutPower(r.nodes...)
				r.start(r.nodes...)
			}
		},
		func(node *testNode) { r.backups[node.id] = node.disk.clone() },
		r.corruptDisk,
		r.corruptDisk,
		func(node *testNode) { node.isPaused = node.core != nil },
		func(node *testNode) { node.isDiskHung = true },
		func(node *testNode) { node.syncLatency = r.drawDuration(300 * time.Millisecond) },
		func(node *testNode) { r.blockedLinks[[2]uint64{node.id, r.drawNode().id}] = true },
		func(node *testNode) {
			for _, other := range r.nodes {
				r.blockedLinks[[2]uint64{node.id, other.id}], r.blockedLinks[[2]uint64{other.id, node.id}] = true, true
			}
		},
		func(*testNode) { r.lossPercent, r.duplicatePercent = r.random.IntN(35), r.random.IntN(20) },
		func(*testNode) { r.maxDelay = r.drawDuration(60 * time.Millisecond) },
		whenRunning(func(node *testNode) { node.core.SetDegraded(true) }),
		whenRunning(func(node *testNode) { node.core.StartHandoff(r.now, []uint64{r.drawNode().id, r.drawNode().id}) }),
		whenRunning(func(node *testNode) { node.core.ReportLinkReset(r.drawNode().id) }),
		whenRunning(func(node *testNode) { node.core.election.deadline, node.core.election.leaderContactTime = 0, 0 }),
		whenRunning(func(node *testNode) { node.core.BeginStop() }),
		func(node *testNode) {
			if node.core == nil {
				r.cutPower(node)
			}
		},
		r.injectReplacement,
		r.injectReplacedMachineFault,
		r.injectReplacedMachineFault,
		r.drawChange,
		r.drawCopyLimit,
		r.injectSeveralCopies,
		r.repair,
	}
}

// crashDuringWrite lets a prefix of the pending writes reach the disk without updating the marker.
func (r *faultRun) crashDuringWrite(node *testNode) {
	persistWrites(node, r.random.IntN(len(node.writes)+1))
	r.crash(node)
}

func (r *faultRun) repair(node *testNode) {
	node.isPaused, node.isDiskHung, node.syncLatency = false, false, r.drawDuration(8*time.Millisecond)
	for _, other := range r.nodes {
		delete(r.blockedLinks, [2]uint64{node.id, other.id})
		delete(r.blockedLinks, [2]uint64{other.id, node.id})
	}
	if node.core == nil {
		r.start(node)
	}
	node.core.SetDegraded(false)
}

func (r *faultRun) repairAll() {
	r.lossPercent, r.duplicatePercent, r.maxDelay = 0, 0, 0
	for _, node := range r.nodes {
		r.repair(node)
	}
}

func (r *faultRun) getCommittedConfiguration() *Configuration {
	if configuration := r.getPosition(uint64(len(r.committed))).Configuration; configuration != nil {
		return configuration
	}
	return r.nodes[0].initialConfiguration
}

// isIntact reports whether every voter has a complete disk and knows the current set of voters.
func (r *faultRun) isIntact() bool {
	configuration := r.getCommittedConfiguration()
	for _, member := range configuration.Members {
		node := r.getNode(member.ID)
		isComplete := node.disk.sequence != 0 && node.disk.sequence >= node.marker && node.disk.hardState.DiskStatus != DiskStale
		if !isComplete || member.IsJoining || len(r.replacedNodes) > 0 || r.oldNodes[node] || node.core == nil || node.core.trust.status == DiskStale ||
			node.core.members.voterCount != configuration.CountVoters() || r.mayBeMismatched(node) {
			return false
		}
	}
	return true
}

// corruptDisk erases or rolls back a disk, with or without its marker.
func (r *faultRun) corruptDisk(node *testNode) {
	configuration := r.getCommittedConfiguration()
	if r.isRecoverable && (r.change != nil || !r.isIntact() || configuration.CountVoters() == 1) {
		return
	}
	r.crash(node)
	if r.random.IntN(2) == 0 {
		node.marker = 0
	}
	if r.canRestoreCopy(node) {
		r.restoreCopy(node)
	} else {
		node.disk, node.initialConfiguration = testDisk{}, configuration
	}
	if r.random.IntN(2) == 0 {
		r.start(node)
	}
}

func (r *faultRun) wasEverSingleVoter(node *testNode) bool {
	isSingleVoter := func(c *Configuration) bool { return c.CountVoters() == 1 && c.IsVoter(node.id) }
	return isSingleVoter(node.initialConfiguration) || slices.ContainsFunc(slices.Concat(r.committed, r.backups[node.id].entries), func(entry *Entry) bool {
		if entry.Type != EntryConfiguration {
			return false
		}
		configuration, _ := DecodeConfiguration(entry.Data)
		return isSingleVoter(configuration)
	})
}

func (r *faultRun) drawChange(node *testNode) {
	if r.change != nil || len(r.oldNodes) > 1 || (r.isRecoverable && !r.isIntact()) {
		return
	}
	configuration := r.getCommittedConfiguration()
	change := Change{Type: ChangeType(1 + r.random.IntN(int(ChangeRemove))), Member: newTestMember(node.id)}
	change.Member.Name = fmt.Sprint(r.now)
	if change.Type == ChangeAdd {
		if len(configuration.Members) >= 6 || len(r.nodes) >= 9 {
			return
		}
		change.Member = newTestMember(uint64(len(r.nodes) + 1))
		change.Member.IsLearner = r.random.IntN(2) == 0
		r.addNode(change.applyTo(configuration))
	}
	if change.Validate(configuration) == nil && change.applyTo(configuration).CountVoters() > 0 {
		r.change = &change
	}
}

func (r *faultRun) stepWorkload() {
	r.destroyUntoleratedMachines()
	for _, node := range r.listMachines() {
		if node.core == nil || node.isPaused || node.core.role != RoleLeader {
			continue
		}
		if r.random.IntN(4) == 0 {
			_ = r.propose(node, r.random.IntN(100)) // ErrBusy is back pressure.
		}
		if r.random.IntN(8) == 0 {
			r.requestRead(node)
		}
		if r.change != nil && r.random.IntN(4) == 0 {
			_ = node.core.ProposeChange(*r.change) // A rejected change is retried.
			if r.change.IsReflectedIn(node.core.members.getCommitted()) {
				r.change = nil
			}
		}
	}
	if node, source := r.drawNode(), r.drawNode(); r.random.IntN(3) == 0 && !node.isPaused && !source.isPaused {
		r.stepImport(node, source)
	}
	r.step()
	maps.DeleteFunc(r.oldNodes, func(node *testNode, _ bool) bool {
		return node.core != nil && node.core.log.disk.isHardStateSynced() && node.core.trust.status != DiskUnverified
	})
}

// checkRecovery heals everything. Every member must then be promoted and apply
// new commands. The operator's command is used only where status asks for it.
func (r *faultRun) checkRecovery() {
	r.destroyReplacedMachines()
	r.repairAll()
	r.change = nil
	targetIndex := uint64(len(r.committed)) + 20
	isRecovered := func(member Member) bool {
		node := r.getNode(member.ID)
		return node.appliedIndex >= targetIndex && node.core.trust.isPromoted && node.core.trust.status == DiskVerified
	}
	for start := r.now; ; r.stepWorkload() {
		for _, node := range r.nodes {
			if node.core == nil {
				r.start(node) // A clean stop was in progress.
			}
		}
		if !slices.ContainsFunc(r.getCommittedConfiguration().Members, func(member Member) bool { return !isRecovered(member) }) {
			return
		}
		if r.now-start > 20*time.Second {
			r.failf("no recovery to index %d", targetIndex)
		}
		for _, node := range r.nodes {
			if r.now-start > 5*time.Second && node.core.recovery.action.NeedsOperator() {
				node.core.AcceptUnverifiedDisks()
			}
		}
	}
}

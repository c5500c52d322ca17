// Package chaos mixes faults at random on real processes. It runs windows of
// faults, and after each one requires that the cluster recovers by itself and that
// the clients' history keeps every promise. test/README.md has the commands.
//
// A seed fixes the random choices, but not the timing on which they depend.
package chaos

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
	"steadykv.example/steadykv/test/workload"
)

var (
	durationFlag = flag.Duration("duration", 20*time.Second, "how long to start new windows of faults, for each cluster size")
	seedFlag     = flag.Uint64("seed", 1, "seed of the faults and of the workload")
)

const (
	stepsPerWindow = 24
	// stepsPerEndpointChange applies to the client of the Go package.
	stepsPerEndpointChange = 5
	// maxStepPause bounds the random pause after a step.
	maxStepPause = 500 * time.Millisecond
	// progressWrites is the number of writes that shows that the cluster commits.
	progressWrites = 20
	// watchGroupCount streams of watches resume on other members as the faults move them.
	watchGroupCount = 8
	// maxDrainDuration is the hold-down of a drain that has recurred, as docs/runbooks.md gives it.
	maxDrainDuration = 4 * time.Minute
)

func TestRandomFaults(t *testing.T) {
	for name, shape := range map[string]clusterShape{
		"3": {voterCount: 3}, "5": {voterCount: 5}, "proxies": {voterCount: 5, proxyCount: 2, toleratesOneCopy: true},
		"replicas": {voterCount: 3, replicaZones: []string{"", "edge", "edge", "edge"}},
		"package":  {voterCount: 3, usesPackage: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, shape)
			if shape.toleratesOneCopy {
				r.declareOneCopy()
			}
			for deadline := time.Now().Add(*durationFlag); ; {
				r.runWindow()
				if time.Now().After(deadline) {
					break
				}
				r.summarize(r.load.Check(r.listServers()...))
				r.load.Resume(r.listServers()...)
			}
			r.summarize(r.load.Finish(r.listServers()...))
			if len(r.proxies) > 0 {
				r.requireProxyActivity()
			}
			if shape.usesPackage && r.load.CountLockAcquisitions() == 0 {
				t.Error("the package's client has acquired no lock")
			}
			t.Logf("seed %d: no violation in %d windows: %v", *seedFlag, r.windowCount, r.totals)
		})
	}
}

// Few seeds reach this state, in which every member runs and the operator is still needed.
func TestOperatorRecoversPowerLossBesideMismatchedCopy(t *testing.T) {
	r := newRun(t, clusterShape{voterCount: 3})
	copied := r.targets[0]
	r.reboot(copied)
	r.cluster.CopyData(copied.Member)
	r.recoverCluster()
	r.cluster.Kill()
	r.cluster.RollBackData(copied.Member)
	copied.wasCorrupted, copied.mayBeOld, copied.mayBeMismatched = true, true, true
	r.losePower()
	r.recoverCluster()
	if r.totals["accept-unverified-disks"] == 0 {
		t.Error("the cluster recovered without the operator")
	}
	r.load.Finish(r.listMembers()...)
}

type clusterShape struct {
	voterCount, proxyCount        int
	toleratesOneCopy, usesPackage bool
	// replicaZones has the zone of each replica. The voters have none, so the replicas of a zone feed each other.
	replicaZones []string
}

// run is one cluster under faults.
type run struct {
	t          *testing.T
	cluster    *harness.Cluster
	load       *workload.Workload
	random     *rand.Rand
	voterCount int
	// maxCopyCount is the number of disks that may be old and look intact.
	maxCopyCount int
	// targets has the members that belong to the cluster or are being added.
	targets     []*target
	replacement *replacement
	proxies     []*harness.Member
	replicas    []*target
	usesPackage bool

	windowCount int
	// corruptible members may lose their data in this window. They are a minority,
	// and only the first maxCopyCount may return with an old disk that looks intact.
	corruptible []*target
	// keepsData spares every disk in this window, so that data ages through checkpoints and cleaning.
	keepsData bool
	// steps describes the faults of this window.
	steps  []string
	totals map[string]int
}

// target is a member and the faults that it has.
type target struct {
	*harness.Member
	id                  uint64
	isStopped, isPaused bool
	fault               harness.Fault
	hasCopy             bool
	// isCopyOutdated means that the disk may have drawn a generation since its copy, and
	// mayBeMismatched that it was last rolled back to such a copy.
	isCopyOutdated, mayBeMismatched bool
	// The rest is about this window. mayBeOld means that the disk can lack writes and look intact.
	wasRebooted, wasCorrupted, mayBeOld bool
	token                               *stopToken
	// joinFailureCount is the count of joinFailureText before the latest start of a replica.
	joinFailureCount int
}

func newRun(t *testing.T, shape clusterShape) *run {
	voterCount, stream := shape.voterCount, uint64(shape.voterCount+shape.proxyCount+2*len(shape.replicaZones))
	r := &run{t: t, voterCount: voterCount, maxCopyCount: voterCount / 2, random: rand.New(rand.NewPCG(*seedFlag, stream)), totals: map[string]int{}}
	r.cluster = harness.StartCluster(t, harness.NewFaultOptions(voterCount))
	for _, member := range r.cluster.Members {
		r.targets = append(r.targets, &target{Member: member, id: r.cluster.GetMemberID(member)})
	}
	for range shape.proxyCount {
		r.proxies = append(r.proxies, r.cluster.StartProxy())
	}
	r.startReplicas(shape.replicaZones)
	t.Cleanup(r.reportFailure)
	r.load = workload.Start(t, r.cluster, workload.Options{
		Seed: r.random.Uint64(), WatchGroupCount: watchGroupCount, Proxies: r.proxies, UsesPackage: shape.usesPackage,
		SelectMembers: func(*harness.Cluster) []*harness.Member { return r.listServers() },
	})
	r.usesPackage = shape.usesPackage
	r.load.Fill(100, 32<<10)
	return r
}

func (r *run) declareOneCopy() {
	r.cluster.SetDiskCopies("1")
	r.maxCopyCount = 1
}

func (r *run) listMembers() []*harness.Member {
	var members []*harness.Member
	for _, current := range r.targets {
		members = append(members, current.Member)
	}
	return members
}

func (r *run) recordStep(name string, details ...any) {
	r.totals[name]++
	r.steps = append(r.steps, fmt.Sprintf("%s %s %+v", time.Now().Format("15:04:05.000"), name, details))
}

func (r *run) reportFailure() {
	if !r.t.Failed() {
		return
	}
	for _, step := range r.steps {
		r.t.Log(step)
	}
	for _, current := range slices.Concat(r.targets, r.replicas) {
		// The test's context has ended before its cleanup.
		ctx, cancel := context.WithTimeout(context.Background(), controlTimeout)
		status, err := current.Request(ctx, http.MethodGet, api.StatusPath, nil)
		cancel()
		r.t.Logf("status of %s: %s, err=%v", current.Name, status, err)
	}
	r.t.Logf("failed in window %d with -seed=%d", r.windowCount, *seedFlag)
}

func (r *run) summarize(window *history.History) {
	r.totals["operations"] += len(window.Operations)
	r.totals["revisions"] += len(window.Changes)
	r.totals["watches"] += len(window.Watches)
	r.t.Logf("window %d passed: %d operations, %d revisions, %d watches",
		r.windowCount, len(window.Operations), len(window.Changes), len(window.Watches))
}

func (r *run) runWindow() {
	r.windowCount++
	r.steps, r.corruptible, r.keepsData = nil, nil, r.random.IntN(3) == 0
	// In some windows, each fault follows before the cluster has reacted to the last.
	maxPause := choose(r, maxStepPause, maxStepPause, maxStepPause/8)
	for _, index := range r.random.Perm(len(r.targets))[:r.voterCount/2] {
		r.corruptible = append(r.corruptible, r.targets[index])
	}
	r.corruptValues()
	if r.random.IntN(4) == 0 {
		r.beginReplacement()
	}
	for step := range stepsPerWindow {
		if step%stepsPerDiskError == stepsPerDiskError/2 {
			r.injectDiskErrors()
		}
		r.runStep()
		if len(r.proxies) > 0 {
			r.injectProxyFault()
		}
		if len(r.replicas) > 0 {
			r.runReplicaStep()
		}
		if r.usesPackage && step%stepsPerEndpointChange == 0 {
			r.recordStep("SetEndpoints", r.load.ChangeEndpoints(r.listMembers()))
		}
		time.Sleep(time.Duration(r.random.Int64N(int64(maxPause >> r.random.IntN(3)))))
		r.detectExits()
	}
	r.recoverCluster()
	r.recoverReplicas()
}

// runStep keeps a majority healthy most of the time, so that faults meet traffic.
func (r *run) runStep() {
	if r.replacement != nil && r.random.IntN(2) == 0 {
		r.advanceReplacement()
	}
	faulty := slices.DeleteFunc(slices.Clone(r.targets), (*target).isHealthy)
	switch choice := r.random.IntN(100); {
	case len(faulty) > r.voterCount/2 && choice < 80, len(faulty) > 0 && choice < 30:
		r.heal(faulty[r.random.IntN(len(faulty))])
	case choice < 40:
		r.requireProgress()
	case choice < 50:
		r.injectDuringHandoff()
	case choice < 60 && !r.keepsData:
		r.injectDuringCatchUp()
	case choice < 66:
		r.recordStep("compaction")
		r.load.Compact()
		r.pauseBriefly()
		r.injectFault(r.chooseTarget())
	default:
		r.injectFault(r.chooseTarget())
	}
}

// requireProgress requires writes whenever a majority is healthy and has verified disks.
func (r *run) requireProgress() {
	verified := slices.DeleteFunc(slices.Clone(r.targets), func(current *target) bool {
		return !current.isHealthy() || current.wasRebooted || current.wasCorrupted
	})
	if r.replacement == nil && len(verified) > r.voterCount/2 {
		r.recordStep("progress check")
		r.load.WaitForWritesUnless(progressWrites, func() bool { return r.needsOperatorForLostTokens(verified) })
	}
}

// detectExits fails the test if a member has exited without a cause.
func (r *run) detectExits() {
	for _, current := range r.targets {
		if current.isStopped || current.IsRunning() {
			continue
		}
		if !r.replacement.mayHaveRemoved(current) {
			r.t.Fatalf("%s exited: %v\n%s", current.Name, current.Wait(), current.ReadLogTail(2000))
		}
		r.stop(current)
	}
}

// recoverCluster ends all faults and waits until every member is a voter with a verified disk.
func (r *run) recoverCluster() {
	r.recordStep("recovery")
	harness.WaitUntil(r.t, "the cluster has recovered", func() bool {
		r.detectExits()
		for _, current := range r.targets {
			r.heal(current)
		}
		r.acceptDisksIfRequired()
		if r.replacement != nil {
			r.advanceReplacement()
			return false
		}
		return !slices.ContainsFunc(r.targets, func(current *target) bool {
			status := r.cluster.ReadStatus(current.Member)
			isServing := status.Mode == "serve" || status.ModeReason == routing.CauseDrained
			isRestarting := strings.Contains(strings.Join(status.Errors, ""), "a write or sync failed")
			return !current.isHealthy() || isRestarting || status.IsLearner || status.DiskStatus != "verified" || !isServing
		})
	})
	r.waitForDrainsToEnd(r.targets)
	for _, current := range r.targets {
		current.wasRebooted, current.wasCorrupted, current.mayBeOld, current.mayBeMismatched = false, false, false, false
		current.token = nil
	}
	r.waitForValueRepair()
	r.load.WaitForWrites(progressWrites)
}

// waitForDrainsToEnd requires that each member readmits its clients by itself.
func (r *run) waitForDrainsToEnd(targets []*target) {
	for _, current := range targets {
		if r.cluster.ReadStatus(current.Member).ModeReason == routing.CauseDrained {
			r.recordStep("wait for the end of a drain", current.Name)
		}
		harness.RequireNoError(r.t, wait.Until(r.t.Context(), maxDrainDuration+harness.Timeout, current.Name+" serves", func() bool {
			return r.cluster.ReadStatus(current.Member).Mode == "serve"
		}))
	}
}

// acceptDisksIfRequired acts as the operator after reboots that leave fewer disks with data than
// a majority and maxCopyCount, or that interrupt a change of the voters. In every other case the cluster must recover by itself.
func (r *run) acceptDisksIfRequired() {
	uncountedCount, requestCount, requiredRequestCount := 0, 0, 1
	for _, current := range r.targets {
		status := r.cluster.ReadStatus(current.Member)
		if current.mayBeOld && status.DiskStatus != "stale" && status.DiskStatus != "verified" {
			if status.DiskStatus == "" {
				return
			}
			// A mismatched copy does not complete the quorum. The command is safe if a majority runs without the copies.
			if current.mayBeMismatched {
				uncountedCount++
			}
			requiredRequestCount = r.voterCount/2 + 1
			continue
		}
		if current.wasCorrupted && status.DiskStatus == "stale" {
			uncountedCount++
		}
		if status.Recovery == "accept_unverified" || status.Recovery == "accept_old" && r.isLongestLogStale() {
			requestCount++
		}
	}
	lacksDisks := r.voterCount-uncountedCount < r.voterCount/2+1+r.maxCopyCount
	// With one copy, four or six voters need no announcement.
	mayBeResizing := r.replacement != nil && r.maxCopyCount > 1 && requestCount >= r.voterCount-1 && !r.isAnyMemberLoading()
	if requestCount >= requiredRequestCount && lacksDisks || mayBeResizing {
		r.waitForStartingMembers()
		r.recordStep("accept-unverified-disks")
		for _, current := range r.targets {
			r.sendRequest(current, http.MethodPost, api.AcceptUnverifiedDisksPath, nil)
		}
	}
}

func (r *run) isAnyMemberLoading() bool {
	return slices.ContainsFunc(r.targets, func(current *target) bool {
		phase := r.cluster.ReadStatus(current.Member).Phase
		return !current.isStopped && (phase == "" || phase == "loading")
	})
}

// waitForStartingMembers waits as the command's program does, because such a member may have the longest log.
func (r *run) waitForStartingMembers() {
	// An empty member can keep forming until the cluster has a leader.
	const formingTimeout = 2 * time.Second
	for _, current := range r.targets {
		loadingTime := time.Now()
		harness.WaitUntil(r.t, current.Name+" has started or exited", func() bool {
			// A disk fault whose removal has timed out can keep the member loading.
			r.heal(current)
			phase := r.cluster.ReadStatus(current.Member).Phase
			if phase != "forming" {
				loadingTime = time.Now()
			}
			return !current.IsRunning() || phase == "running" || time.Since(loadingTime) > formingTimeout
		})
	}
}

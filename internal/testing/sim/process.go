package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/node/apply"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/node/worker"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// retryInterval is the delay after a step that found the disk full or a peer unreachable.
	retryInterval        = 20 * time.Millisecond
	housekeepingInterval = 50 * time.Millisecond
)

// process is one incarnation of a member. Each of its tasks does what one
// goroutine of package member does, one step per event.
type process struct {
	*host
	incarnation uint64
	storage     *storage.Storage
	machine     *state.Machine
	replica     *replica.Replica
	hub         *watch.Hub
	steps       worker.Steps
	// status is the core's after the last step.
	status raft.Status
	// clockOffset is the process's monotonic clock minus the simulation's.
	clockOffset time.Duration
	// isClockStopped is set during a pause that the clock does not count. lastStepAt is on the simulation's clock.
	isClockStopped bool
	lastStepAt     time.Duration
	// batchDeadline is the last result of Step for which a timer was started.
	batchDeadline time.Duration
	// knownPeers has a bit for each member of any configuration that the process has seen.
	knownPeers  uint
	unlinkedIDs []uint64

	consensus, applier, writer, maintenance, dispatcher, replayer, receiver, sender, logReader task
	// hasToken is set if the process started with a stop token.
	hasToken bool
	// hasWrittenBatch is set between WriteBatch and SyncBatch.
	hasWrittenBatch bool
	unsyncedWrites  []loggedWrite
	unapplied       []*appendedEntry
	catchUp         catchUp
	// pendingRequestCount counts the client requests that have no response yet.
	pendingRequestCount int
	// pendingChangeCount counts the membership changes among them.
	pendingChangeCount int
	hasCheckpointGate  bool
	// killedAt is 0 while the process runs.
	killedAt time.Duration
	// clockGaps lists the pauses and clock jumps, for the check of lease expiry.
	clockGaps          []clockGap
	stats              storage.Stats
	repairedValueCount int64
	recoveryRecord     worker.RecoveryRecord
}

func (h *host) startProcess(initialMembers *raft.Configuration) error {
	store, err := h.openStorage()
	if err != nil {
		return err
	}
	restored := store.TakeRestored()
	initial, err := h.establishIdentity(store, &restored, initialMembers)
	if err != nil || h.hasCrashed {
		store.CloseWithoutFlush()
		return err
	}
	p := &process{host: h, incarnation: h.random.Uint64() | 1, storage: store, machine: store.Machine(), clockOffset: -h.now, lastStepAt: h.now}
	h.process, p.recoveryRecord.Entries = p, restored.ImportRecoveries
	p.checkRestored(restored)
	p.plantRestartDefect(&restored)
	p.SetConfiguration(initial)

	raftConfig := h.parameters.raft
	raftConfig.ID, raftConfig.Incarnation, raftConfig.InitialConfiguration, raftConfig.IsInitialMember = h.id, p.incarnation, initial, initialMembers != nil
	raftConfig.Random, raftConfig.Logger = rand.New(rand.NewPCG(h.random.Uint64(), 0)), h.logger.With("member", h.id)
	raftConfig.FirstGeneration, raftConfig.ReadWallClock = readNonce(store), p.readWallClock
	raftConfig.DiskLog = store.GetDiskLog()
	if h.drawBool(h.parameters.holdProbability) {
		raftConfig.MaxVersion = version.MinCluster
	}
	p.hasCheckpointGate = float64(p.incarnation>>32)/(1<<32) < h.parameters.checkpointProbability
	p.replica = replica.New(replica.Config{
		Raft: raftConfig, Health: h.parameters.health, Routing: h.parameters.routing, Forwarding: h.parameters.forwarding,
		MaxBatchDelay: h.parameters.maxBatchDelay, ScheduleStep: p.scheduleStep, MaxExpiryCost: h.parameters.maxExpiryCost,
		EnableLeaseCheckpoints: p.hasCheckpointGate,
		Name:                   fmt.Sprintf("member%d", h.id), Zone: h.parameters.zones[(h.id-1)%maxHosts], RequestTimeout: h.parameters.requestTimeout, Log: p, Machine: p.machine, Network: p,
	}, restored, 0)
	p.steps = worker.Steps{ID: h.id, Storage: store, Replica: p.replica}
	p.status = p.replica.GetRaftStatus()
	p.machine.Store().SetPeers(valuePeers{p})
	p.machine.Store().SetTimedValues(timedValues{p})
	watchConfig := h.parameters.watch
	watchConfig.Source, watchConfig.FetchRemote = p.getWatchSource(), p.fetchHistory
	if p.id%2 == 0 {
		watchConfig.MaxTotalBytes = watchConfig.MaxStreamBytes // Unless that is the default, queues are unloaded often.
	}
	p.hub = watch.NewHub(watchConfig)
	p.initializeCatchUp()
	p.startTasks()
	h.connectLinks()
	return nil
}

func (p *process) startTasks() {
	background := p.parameters.backgroundLatency
	p.consensus = task{process: p, step: p.stepConsensus, latency: p.parameters.stepLatency}
	p.applier = task{process: p, step: p.stepApplier, latency: p.parameters.applyLatency}
	p.writer = task{process: p, step: p.stepWriter, latency: p.parameters.syncLatency / 2, usesDisk: true}
	p.maintenance = task{process: p, step: p.stepMaintenance, latency: background, usesDisk: true}
	p.dispatcher = task{process: p, step: p.stepDispatcher, latency: background}
	p.replayer = task{process: p, step: p.stepReplayer, latency: background}
	p.receiver = task{process: p, step: p.stepReceiver, latency: background, usesDisk: true}
	p.sender = task{process: p, step: p.stepSender, latency: background}
	p.logReader = task{process: p, step: p.stepLogReader, latency: background, usesDisk: true}
	var tick func()
	tick = func() {
		if p.isRunning() {
			p.consensus.wake()
			p.schedule(replica.TickInterval, tick)
		}
	}
	tick()
	p.receiver.wake()
	p.repeat(housekeepingInterval, func() bool {
		p.runLater(p.runHousekeeping)
		return p.isRunning()
	})
}

func (p *process) stepConsensus() bool {
	if p.isClockStopped {
		p.isClockStopped, p.clockOffset = false, p.clockOffset-(p.now-p.lastStepAt)
	}
	p.lastStepAt = p.now
	p.replica.Step(p.readStepClock())
	previous := p.status
	p.status = p.replica.GetRaftStatus()
	p.observeStatus(previous)
	p.observeDiskStatus(previous)
	p.observeSource(previous)
	return false
}

func (p *process) readStepClock() time.Duration { return (p.now + p.clockOffset) * p.getClockRate() }

// scheduleStep implements replica.Config.ScheduleStep.
func (p *process) scheduleStep(deadline time.Duration) {
	p.batchDeadline = deadline
	if deadline == 0 {
		return
	}
	p.schedule(max(deadline-p.readStepClock(), 0), func() {
		if p.batchDeadline == deadline {
			p.consensus.wake()
		}
	})
}

// Append implements replica.Log.
func (p *process) Append(hardState *raft.HardState, entries []*raft.Entry, writeID uint64) {
	p.storage.Append(hardState, entries, writeID)
	p.recordWrite(hardState, entries, writeID)
	if p.options.defect == defectAcknowledgeBeforeSync && hardState == nil || p.options.defect == defectVoteBeforeSync && len(entries) == 0 {
		p.replica.ReportSynced(writeID)
		p.replica.RequestStep()
	}
}

func (p *process) LogApplied() { p.storage.LogApplied() }

func (p *process) stepApplier() bool {
	if p.status.IsImporting && p.replica.Applier().GetBlockedEntry().Cause != nil {
		p.count("import instead of a value")
	}
	entry, outcome, err := p.replica.Applier().ApplyNext(nil)
	if errors.Is(err, state.ErrValueNeeded) {
		p.count("applier waits for a value")
		p.applier.wakeAfter(apply.RetryInterval)
		return false
	}
	if err != nil {
		p.fail("no spurious failure", "the applier of member %d fails with: %v", p.id, err)
	}
	if entry == nil {
		return false
	}
	p.checkApplied(entry)
	p.dispatcher.wake()
	p.steps.ReportHash(outcome)
	if outcome.Mismatch != nil {
		p.fail("equal state", "member %d reports %+v", p.id, *outcome.Mismatch)
	}
	return true
}

// stepWriter writes or syncs, so that other events can come between the two.
func (p *process) stepWriter() bool {
	if p.hasWrittenBatch {
		p.hasWrittenBatch = false
		writeID, err := p.storage.SyncBatch()
		if err != nil || p.hasCrashed {
			p.handleDiskFailure(err)
			return false
		}
		p.recordSync(writeID)
		p.replica.ReportSynced(writeID)
		p.replica.RequestStep()
		p.maintenance.wake()
		return true
	}
	var err error
	p.hasWrittenBatch, err = p.steps.WriteBatch()
	if vfs.IsNoSpace(err) {
		p.count("write to a full disk")
	}
	if vfs.IsTransient(err) {
		p.writer.wakeAfter(retryInterval)
	} else if err != nil {
		p.handleDiskFailure(err)
	}
	return p.hasWrittenBatch
}

func (p *process) stepMaintenance() bool {
	if p.options.defect == defectSkipMaintenance {
		return false
	}
	didWork, err := p.storage.Maintain()
	if err != nil && !vfs.IsTransient(err) {
		p.handleDiskFailure(err)
	}
	if err == nil && !didWork && p.drawBool(1.0/64) && p.isSettled() {
		p.checkDiskUsage()
	}
	return didWork
}

func (p *process) stepLogReader() bool {
	didRead := p.steps.ReadLog()
	if didRead {
		p.count("entries read from the disk")
	}
	return didRead
}

func (p *process) stepDispatcher() bool {
	didWork := p.hub.Dispatch()
	if p.hub.Stats().LaggingWatchers > 0 {
		p.replayer.wake()
	}
	return didWork
}

func (p *process) stepReplayer() bool {
	didWork, err := p.hub.Replay(context.Background())
	if err != nil {
		p.replayer.wakeAfter(retryInterval)
	}
	return didWork
}

// fetchHistory implements watch.Config.FetchRemote.
func (p *process) fetchHistory(_ context.Context, request []byte) ([]byte, error) {
	return p.steps.FetchHistory(func(id uint64) ([]byte, error) {
		h := p.getHost(id)
		if !p.canCall(h) {
			return nil, errors.New("the peer is unreachable")
		}
		response, err := h.process.hub.ServeRemote(request)
		if err == nil {
			p.count("watch history from a peer")
		}
		return response, err
	})
}

func (p *process) runHousekeeping() {
	if p.status.IsRemoved {
		if !p.oracle.isRemovalAppended(p.id) {
			p.fail("membership", "member %d stops, but no leader has removed it", p.id)
		}
		p.count("removed member stopped")
		p.isRemoved = true
		p.stopGracefully()
		return
	}
	p.steps.ReportHistory()
	p.observeLostHistory()
	if p.now >= p.stalledUntil {
		_ = p.storage.DiscardQuarantinesIfRepaired(p.status) // The next call repeats it.
		p.recoveryRecord = p.steps.RecordImportRecoveries(p.recoveryRecord)
	}
	stats := p.storage.Stats()
	p.counters["checkpoint"] += int(stats.CheckpointCount - p.stats.CheckpointCount)
	p.counters["relocated bytes"] += int(stats.RelocatedBytes - p.stats.RelocatedBytes)
	p.stats = stats
	p.delayTrim()
	p.checkValueCorruption()
	p.reportClients()
	p.maintenance.wake()
}

// stopGracefully is the last step of a clean stop.
func (p *process) stopGracefully() {
	p.replica.Stop(rpctypes.ErrGRPCStopped)
	p.closeTransfer()
	if p.now >= p.stalledUntil {
		_ = p.storage.Close() // A failure leaves what a crash leaves.
	}
	p.killProcess()
	p.hasFailedSync = false
	if p.hasCrashed {
		p.finishCrash()
	}
}

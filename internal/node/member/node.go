package member

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/timeline"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/kv/watch"
	"steadykv.example/steadykv/internal/node/apply"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/node/worker"
	"steadykv.example/steadykv/internal/peer/tunnel"
	"steadykv.example/steadykv/internal/storage"
)

const (
	maxBatchDelay = 1500 * time.Microsecond
	// maxDispatchDelay bounds how long a busy applier runs without waking the dispatcher.
	maxDispatchDelay = time.Millisecond
	// stopTimeout bounds how long Stop waits for a disk that hangs.
	stopTimeout = 5 * time.Second
)

// node is the part of a Member that exists once it belongs to a cluster. Its goroutines are listed in run.
type node struct {
	*resources
	member    *Member
	identity  formation.Identity
	logger    *slog.Logger
	startedAt time.Time
	// isRepair is true if the directory was opened with data in quarantine.
	isRepair bool
	// startStatus describes the log as the directory had it.
	startStatus raft.Status
	// unaddedDialerIDs has the dialers whose addition checkUnknownDialer found unconfirmed.
	unaddedDialerIDs []uint64
	location         locationGuard

	storage *storage.Storage
	machine *state.Machine
	replica *replica.Replica
	hub     *watch.Hub
	network *network
	steps   worker.Steps

	stepper stepper
	// batchAlarm is nil until the consensus loop starts.
	batchAlarm atomic.Pointer[wait.Alarm]

	calls *sync.Pool
	// dispatchNeeded holds a value when the store has changes that the hub has not seen.
	dispatchNeeded      chan struct{}
	backPressure        backPressure
	failedProposalCount atomic.Uint64
	isCPUCongested      atomic.Bool
	starvation          starvation
	observations        observations
	catchUp             catchUp
	tunnels             *tunnel.Endpoint
	quota               *quota
	growth              *growthWindow
	runningClock        processors.RunningClock
	revisionClock       *revisionClock
}

func newNode(m *Member, store *storage.Storage, identity formation.Identity, restored raft.Restored, isInitialMember bool) *node {
	n := &node{
		resources: &m.resources, member: m, identity: identity, logger: m.config.Logger, startedAt: time.Now(), storage: store, machine: store.Machine(),
		calls: newCallPool(), dispatchNeeded: make(chan struct{}, 1), observations: m.collector.observations,
		isRepair: store.GetQuarantineReason() != "", revisionClock: newRevisionClock(m, identity, store.Machine()),
	}
	n.location.node, n.location.listed = n, formation.NewLocation(identity)
	n.backPressure.stepFinished = make(chan struct{}, 1)
	n.quota, n.tunnels = newQuota(n), tunnel.NewEndpoint(m.transport.Send)
	n.growth = newGrowthWindow(n.quota.takeSample().limit)
	n.network = &network{Transport: m.transport, peerURLs: map[uint64][]string{}, history: peerURLHistory{changed: make(chan struct{}, 1)}}
	// The first configuration has members that were removed since, whose addresses may belong to another cluster.
	initialPeers := identity.Position
	if restored.Applied.Index > initialPeers.Index && restored.Applied.Configuration != nil {
		initialPeers = restored.Applied
	}
	n.network.SetConfiguration(initialPeers.Configuration)
	n.runningClock.FirstPauseDuration = replica.MaxLeaseStepGap
	n.incarnations.load(&m.config, identity, restored.DiskStatus)
	n.replica = replica.New(replica.Config{
		Raft: raft.Config{
			ID: identity.ID, Incarnation: n.incarnations.own, InitialConfiguration: identity.Position.Configuration, IsInitialMember: isInitialMember,
			FirstGeneration: identity.Nonce, MaxVersion: m.config.MaxClusterVersion, ReadWallClock: time.Now, GetReinstatementMicros: m.lineage.getReinstatementMicros,
			ReadRevisionClock: n.revisionClock.readTime, RevisionRecord: n.revisionClock, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: n.logger,
			HeartbeatInterval: m.config.HeartbeatInterval, ElectionTimeout: m.config.ElectionTimeout,
			MaxUnsyncedBytes: m.config.MaxUnsyncedBytes, MaxLogBytes: m.config.MaxLogBytes, DiskLog: store.GetDiskLog(),
		},
		Name: m.config.Name, Zone: m.config.Zone, ClientURLs: m.config.ClientURLs, MaxBatchDelay: maxBatchDelay, Log: store, Machine: n.machine, Network: n.network,
		MaxLearners: m.config.MaxLearners, EnableLeaseCheckpoints: m.config.EnableLeaseCheckpoints, RecordPeerIncarnation: n.incarnations.recordIncarnation,
		TakeRunningTime: n.runningClock.TakeRunningTime, GetTime: n.getTime, ScheduleStep: n.scheduleStep, Timeline: &m.timeline,
	}, restored, 0)
	n.steps = worker.Steps{ID: identity.ID, Storage: store, Replica: n.replica}
	n.stepper = stepper{getTime: n.getTime, step: n.replica.Step, mayRunInline: n.mayStepInline, wakeLoop: n.replica.RequestStep}
	n.startStatus = n.replica.GetRaftStatus()
	n.machine.Store().SetPeers(n.newValuePeers())
	n.machine.Store().SetTimedValues(n.newTimedValues())
	n.hub = watch.NewHub(watch.Config{
		Source: n.machine.Store(), FetchRemote: n.newHistoryFetcher(), MaxFragmentBytes: m.config.MaxWatchFragmentBytes,
		MaxTotalBytes: m.config.MaxWatchQueueBytes, MaxWatcherBytes: m.config.MaxWatcherBytes, ProcessID: rand.Uint64(),
		ListRecordOwners: n.listRecordOwners,
	})
	return n
}

// listRecordOwners returns all users while auth is disabled, because the member then cannot tell whose watch resumes.
func (n *node) listRecordOwners() []string {
	if current := n.machine.Auth(); !current.IsEnabled() {
		return current.ListUsers()
	}
	return nil
}

func (n *node) getTime() time.Duration { return time.Since(n.startedAt) }

// run starts the goroutines, and releases everything after Stop. Their errors go to fail.
func (n *node) run() {
	keyFile := loadPeerKeyFile(n)
	n.location.confirmLocation()
	var workers sync.WaitGroup
	scrubber := valueScrubber{n.machine.Store(), n.logger}
	for _, work := range []func(context.Context) error{
		n.runConsensus, n.runApplier, n.runLogWriter, n.runDispatcher, n.runReplay, n.runMaintenance,
		n.runCatchUp, n.runLogReader, n.serveCatchUp, n.serveHistory, n.serveValues, n.runHousekeeping, n.quota.run, n.quota.servePeers, n.detectMismatchedDirectory, n.reportCongestion,
		n.recordPeerURLHistory, n.recordImportRecoveries, n.collectMaxVersions, n.updateHostRecords, n.runningClock.Run, n.guardMemory, n.location.monitorLocation,
		n.recordRevisions, n.saveIncarnations, scrubber.run, scrubber.verifySkippedValues, keyFile.run,
	} {
		workers.Go(func() {
			if err := work(n.ctx); err != nil && n.ctx.Err() == nil {
				n.fail(err)
			}
		})
	}
	<-n.ctx.Done()
	n.replica.Stop(rpctypes.ErrGRPCStopped)
	<-n.stopping
	n.transport.Close()
	closed := make(chan error, 1)
	go func() {
		workers.Wait()
		closed <- n.closeStorage()
	}()
	select {
	case err := <-closed:
		if err != nil {
			n.logger.Error("cannot close the data directory", "error", err)
		}
	case <-time.After(stopTimeout):
		n.logger.Error("the disk did not respond; stopping without closing the data directory", "timeout", stopTimeout)
	}
}

func (n *node) closeStorage() error {
	if n.member.Err() == nil {
		return n.storage.Close()
	}
	n.storage.CloseWithoutFlush()
	return nil
}

func (n *node) runApplier(ctx context.Context) error {
	applier, store := n.replica.Applier(), n.machine.Store()
	var dispatchedAt time.Time
	for ctx.Err() == nil {
		n.applyGate.WaitUntilOpen(ctx.Done())
		startedAt, previousRevision := time.Now(), store.Revision()
		entry, outcome, err := applier.ApplyNext(n.quota.countAppliedEntry)
		if errors.Is(err, state.ErrValueNeeded) {
			n.requestDispatch()
			_ = wait.Sleep(ctx, apply.RetryInterval)
			continue
		}
		if err != nil {
			return storage.ClassifyError(err)
		}
		if entry == nil {
			wait.ForSignal(ctx, applier.ApplyNeeded())
			dispatchedAt = time.Now()
			continue
		}
		n.timeline.Record(timeline.Event{
			Kind: timeline.Applied, Index: entry.Index, Revision: store.Revision(), ID: outcome.Sequence, Start: timeline.GetTimestamp(startedAt),
		})
		// Entries that commit together are dispatched together.
		if !applier.HasBacklog() || startedAt.Sub(dispatchedAt) > maxDispatchDelay {
			dispatchedAt = startedAt
			n.requestDispatch()
		}
		if entry.Type == raft.EntryConfiguration && n.storage.HasPendingJump() {
			n.storage.RequestMaintenance()
		}
		if time.Since(startedAt) > slowApplyThreshold {
			n.observations.slowApplies.Inc()
		}
		if err := n.handleHashOutcome(outcome); err != nil {
			return err
		}
		if waitDuration := n.backPressure.waitForCredit(ctx, store.RevisionGaps().CountRevisions(previousRevision, store.Revision())); waitDuration > 0 {
			n.observations.backPressureSeconds.Add(waitDuration.Seconds())
		}
	}
	return nil
}

func (n *node) requestDispatch() { wait.Notify(n.dispatchNeeded) }

func (n *node) runDispatcher(ctx context.Context) error {
	for ctx.Err() == nil {
		n.requestGate.WaitUntilOpen(ctx.Done())
		n.priorityGate.WaitUntilOpen(ctx.Done())
		startTime, recordedStart := n.getTime(), n.timeline.ReadClock()
		step := n.hub.DispatchStep()
		n.backPressure.recordStep(step, n.getTime()-startTime)
		if !step.HasAdvanced {
			wait.ForSignal(ctx, n.dispatchNeeded)
		} else if recordedStart != 0 {
			n.timeline.Record(timeline.Event{Kind: timeline.Dispatched, Revision: n.hub.Stats().Revision, Start: recordedStart})
		}
	}
	return nil
}

func (n *node) runReplay(ctx context.Context) error {
	n.hub.RunReplay(ctx)
	return nil
}

// runLogWriter is the group commit: each sync covers all that was appended before its write.
func (n *node) runLogWriter(ctx context.Context) error {
	for ctx.Err() == nil {
		n.priorityGate.WaitUntilOpen(ctx.Done())
		startedAt := n.timeline.ReadClock()
		hasBatch, err := n.steps.WriteBatch()
		if err != nil && !vfs.IsTransient(err) {
			return err
		}
		n.disk.setRetriedError(err)
		switch {
		case err != nil:
			_ = wait.Sleep(ctx, writeRetryInterval)
		case !hasBatch:
			wait.ForSignal(ctx, n.storage.Pending())
		default:
			writeID, err := n.storage.SyncBatch()
			// After a failure in maintenance too, no further commit may depend on this disk.
			if err != nil || n.disk.ctx.Err() != nil {
				return err
			}
			n.timeline.Record(timeline.Event{Kind: timeline.Synced, ID: writeID, Start: startedAt})
			n.replica.ReportSynced(writeID)
			n.takeStep()
			n.observations.syncSeconds.Observe(n.storage.GetActivity().LastBatchDuration.Seconds())
		}
	}
	return nil
}

func (n *node) runMaintenance(ctx context.Context) error {
	return storage.ClassifyError(n.storage.RunMaintenance(ctx))
}

package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/storage/snapshot"
)

// catchUp is the state of a transfer to this member.
type catchUp struct {
	description atomic.Pointer[string]
	// backlog, unless it is empty, says why the member lags although it needs no import.
	backlog atomic.Pointer[string]
}

// runCatchUp imports a peer's state whenever the replica needs it, and backfills
// history in between.
func (n *node) runCatchUp(ctx context.Context) error {
	client := &snapshot.Client{
		Receiver: n.steps.NewReceiver(snapshot.ReceiverConfig{
			ApplyTransfer: func(record []byte) error { return n.storage.ApplyTransferWithinSpace(ctx, record) },
		}),
		ListSources:      n.replica.ListSources,
		Dial:             n.dialCatchUp,
		GetUnsyncedBytes: func() int64 { return n.storage.GetActivity().UnsyncedBytes },
		WaitDurable:      n.storage.WaitTransferDurable,
		IsLogBehind:      n.replica.IsLogBehind,
		AllowsOldSource:  func() bool { return n.replica.GetRaftStatus().Configuration.GetVersion() < version.Cluster5 },
		OnProgress:       n.reportCatchUp,
		Logger:           n.logger,
	}
	for ctx.Err() == nil {
		run := n.backfillUntilImport
		if _, isNeeded := n.replica.GetImport(); isNeeded {
			run = n.importState
		}
		if err := run(ctx, client); errors.Is(err, mvcc.ErrImportMismatch) {
			return storage.ClassifyError(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (n *node) importState(ctx context.Context, client *snapshot.Client) error {
	startedAt := time.Now()
	err := client.Import(ctx, func() uint64 {
		minIndex, _ := n.replica.GetImport()
		return minIndex
	})
	if err != nil {
		return fmt.Errorf("import state: %w", err)
	}
	n.logger.Info("imported the current state; continuing from the log", "index", n.machine.Applied().Index,
		"revision", n.machine.Store().Revision(), "duration", time.Since(startedAt).Round(time.Millisecond))
	n.replica.FinishImport()
	n.requestDispatch()
	return nil
}

// backfillUntilImport returns when the replica needs an import or ctx ends.
func (n *node) backfillUntilImport(ctx context.Context, client *snapshot.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	var waiter sync.WaitGroup
	defer waiter.Wait()
	waiter.Go(func() {
		defer cancel()
		wait.ForSignal(ctx, n.replica.ImportNeeded())
	})
	if client.Receiver.GetPhase() != snapshot.PhaseHistory {
		return nil
	}
	if err := client.Backfill(ctx); ctx.Err() != nil {
		return nil
	} else if err != nil {
		cancel()
		return fmt.Errorf("backfill history: %w", err)
	}
	n.reportCatchUp(snapshot.Progress{}, nil)
	n.logger.Info("the backfill of history is complete")
	return nil
}

func (n *node) reportCatchUp(progress snapshot.Progress, failure error) {
	description := progress.String()
	if failure != nil && description != "" {
		description += "; interrupted: " + failure.Error()
	}
	n.catchUp.description.Store(&description)
	n.replica.UpdateEnvironment(func(environment *replica.Environment) {
		environment.CatchUp = health.CatchUp{
			Phase: uint8(progress.Phase), TransferredBytes: uint64(progress.TransferredBytes),
			RemainingBytes: uint64(progress.RemainingBytes), BytesPerSecond: uint64(progress.BytesPerSecond),
		}
	})
}

func (n *node) describeCatchUp() string {
	for _, description := range []*string{n.catchUp.backlog.Load(), n.catchUp.description.Load()} {
		if description != nil && *description != "" {
			return *description
		}
	}
	return ""
}

// runLogReader loads the entries that the consensus core sends to lagging members from the disk.
func (n *node) runLogReader(ctx context.Context) error {
	for ctx.Err() == nil {
		didRead := n.steps.ReadLog()
		if !didRead {
			wait.ForSignal(ctx, n.storage.GetDiskLog().ReadNeeded())
		}
	}
	return nil
}

func (n *node) serveCatchUp(ctx context.Context) error {
	source := &snapshot.Source{Machine: n.machine, ObserveCommitted: n.replica.ObserveCommitted, IsFromLearner: n.isFromFedLearner, Logger: n.logger}
	var tunnelServer sync.WaitGroup
	defer tunnelServer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tunnelServer.Go(func() { _ = source.Serve(ctx, n.tunnels) }) // Its Accept fails only after ctx has ended.
	return source.Serve(ctx, n.transport.Listen(transport.ServiceCatchUp))
}

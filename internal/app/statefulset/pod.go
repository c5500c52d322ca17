// Package statefulset runs a member in a pod of a Kubernetes StatefulSet, and makes the membership follow its replica count.
// The invariants are:
//
//   - An empty pod lists every pod as an initial member, so it forms no cluster while another has data or does not answer.
//     Nor does it while a claim beyond the replica count has a volume or a data source, or once a pod of the release has served.
//   - Only a pod without a cluster adds itself. Every pod removes those beyond the count. A count of 0 removes none.
//   - A pod deletes its state only after its removal, and while the same cluster has a quorum without it, which may be a sole voter that waits for it.
//   - A terminating pod keeps running while the quorum needs it, unless the count is 0 or the StatefulSet is deleted.
//   - A pod with data starts without the Kubernetes API.
package statefulset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/app/server"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// scaleInterval is the period at which a pod compares the members with the replica count, and retryInterval the delay after a failure.
	scaleInterval = 5 * time.Second
	retryInterval = 500 * time.Millisecond
	// rejectedLoginInterval follows a login that the cluster has rejected, which costs each member a bcrypt computation.
	rejectedLoginInterval = time.Minute
	// warningInterval is the least time between two log lines about failed attempts.
	warningInterval = 10 * time.Second
	// removedDirectoryName has the state of a removed member while it is deleted.
	removedDirectoryName = "removed"
)

var errRescaled = errors.New("the replica count or the claims changed before this member served")

// Options configures Run.
type Options struct {
	Settings *config.Config
	Logger   *slog.Logger
	Notify   func(state string)
	// NewClient returns a client of one endpoint, with the right to change the membership.
	NewClient func(ctx context.Context, endpoint string) (*clientv3.Client, error)
	// ReadStatus returns the status of the member at endpoint, or nil.
	ReadStatus func(ctx context.Context, endpoint string) *member.Status
	// CheckStop asks the members at endpoints, of which the first is this one, about the stop of the members whose names satisfy isStopping.
	CheckStop func(ctx context.Context, endpoints []string, isStopping func(name string) bool) (StopCheck, error)
}

type pod struct {
	Options
	names
	scale    *scaleReader
	warnTime time.Time
	// hasServed is set once the current server has been ready.
	hasServed atomic.Bool
}

// Run is server.Run for a pod. It replaces the initial cluster of options.Settings.
func Run(ctx context.Context, options Options) error {
	return runPod(ctx, options, serviceAccountDirectory)
}

func runPod(ctx context.Context, options Options, accountDirectory string) error {
	podNames, err := parseNames(options.Settings)
	if err != nil {
		return err
	}
	if options.Settings.ForcesNewCluster && podNames.ordinal != 0 {
		return errors.New("--force-new-cluster would make each pod a cluster of its own; use it only with a replica count of 1")
	}
	scale, err := newScaleReader(podNames.setName, accountDirectory)
	if err != nil {
		return err
	}
	p := &pod{Options: options, names: podNames, scale: scale, warnTime: time.Now()}
	for ctx.Err() == nil {
		if err := os.RemoveAll(filepath.Join(p.Settings.DataDirectory, removedDirectoryName)); err != nil {
			return err
		}
		switch err := p.runMember(ctx); {
		case errors.Is(err, member.ErrRemoved):
			p.Logger.Info("this member was removed; it rejoins without its data if the replica count includes it")
			if err := p.discardRemovedState(ctx); err != nil {
				return err
			}
		case errors.Is(err, formation.ErrNotAdded), errors.Is(err, errRescaled):
			p.Logger.Warn("restarting the member", "reason", err)
		default:
			return err
		}
	}
	return nil
}

func (p *pod) needsJoin() bool { return server.NeedsJoin(p.Settings.DataDirectory) }

// retryUntilSuccess returns false if ctx ends before attempt returns nil.
func (p *pod) retryUntilSuccess(ctx context.Context, attempt func() error) bool {
	for err := attempt(); err != nil; err = attempt() {
		if wait.Sleep(ctx, retryInterval) != nil {
			return false
		}
		p.logWarning("cannot match the membership to the StatefulSet yet", err)
	}
	return true
}

// logWarning writes at most one line in each warningInterval.
func (p *pod) logWarning(message string, err error) {
	if time.Since(p.warnTime) > warningInterval {
		p.warnTime = time.Now()
		p.Logger.Warn(message, "error", err)
	}
}

// runMember runs the server once, and reconciles the membership meanwhile.
func (p *pod) runMember(ctx context.Context) error {
	var plan startPlan
	isStarting := p.retryUntilSuccess(ctx, func() (err error) {
		plan, err = p.readStartPlan(ctx)
		if !p.needsJoin() {
			return nil
		}
		return cmp.Or(err, plan.checkEmptyStart(p.ordinal))
	})
	if !isStarting {
		return nil
	}
	settings := *p.Settings
	settings.InitialCluster, settings.HasOutdatedInitialCluster, settings.FormationError = p.listPeers(plan.replicaCount), false, nil
	if reason := plan.checkFounding(); reason != nil {
		p.Logger.Warn("this pod only joins a running cluster", "reason", reason)
		settings.JoinsExistingCluster = true
	}

	p.hasServed.Store(false)
	serverCtx, stopServer := context.WithCancelCause(context.WithoutCancel(ctx))
	var reconciler sync.WaitGroup
	reconciler.Go(func() {
		followCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(serverCtx, cancel)
		err := p.followScale(followCtx, plan)
		if err == nil {
			p.delayStop(serverCtx)
		}
		stopServer(err)
	})
	err := server.Run(serverCtx, &settings, p.Logger, func(state string) {
		if strings.HasPrefix(state, daemon.SdNotifyReady) {
			if !p.hasServed.Swap(true) {
				reconciler.Go(func() { p.recordFormation(serverCtx) })
			}
		}
		p.Notify(state)
	})
	stopServer(nil)
	reconciler.Wait()
	if cause := context.Cause(serverCtx); errors.Is(cause, errRescaled) {
		return cause
	}
	return err
}

// recordFormation writes the record whenever it is missing, as after a deletion of the ConfigMap, until ctx ends.
// The member serves meanwhile, because it must not depend on the Kubernetes API.
func (p *pod) recordFormation(ctx context.Context) {
	for isLogged := false; ; {
		err := p.scale.writeFormationRecord(ctx)
		if wait.Sleep(ctx, scaleInterval) != nil {
			return
		}
		if err != nil && !isLogged {
			p.Logger.Warn("cannot record that this release has a cluster, so pods that lose all volumes would form an empty one", "error", err)
		}
		isLogged = err != nil
	}
}

// followScale returns nil when ctx ends, or errRescaled. The server was started with initialPlan.
// Every attempt lists the members, because the count can rise and fall again between two reads.
func (p *pod) followScale(ctx context.Context, initialPlan startPlan) error {
	isRescaled := false
	var rejectedPlan startPlan
	var rejectionTime time.Time
	attempt := func() error {
		plan, err := p.readStartPlan(ctx)
		isRescaled = err == nil && plan != initialPlan && p.needsJoin()
		if err != nil || isRescaled || plan == rejectedPlan && time.Since(rejectionTime) < rejectedLoginInterval {
			return err
		}
		err = p.reconcileMembers(ctx, plan.replicaCount)
		if errors.Is(err, rpctypes.ErrAuthFailed) || errors.Is(err, rpctypes.ErrUserEmpty) {
			rejectedPlan, rejectionTime = plan, time.Now()
		}
		// A server with data can wait for the peers in its flags, which will not start if they are beyond the count.
		isRescaled = err != nil && !p.hasServed.Load() && p.ordinal < plan.replicaCount && plan.replicaCount < initialPlan.replicaCount
		if isRescaled {
			return nil
		}
		return err
	}
	for p.retryUntilSuccess(ctx, attempt) {
		if isRescaled {
			return errRescaled
		}
		if wait.Sleep(ctx, scaleInterval) != nil {
			break
		}
	}
	return nil
}

// discardRemovedState waits until the replica count includes this pod again, or ctx ends.
func (p *pod) discardRemovedState(ctx context.Context) error {
	encoded, err := storage.PeekIdentity(vfs.OS{}, p.Settings.DataDirectory)
	if err != nil {
		return err
	}
	identity, err := formation.DecodeIdentity(encoded)
	if err != nil {
		return err
	}
	isConfirmed := ctx.Err() == nil && p.retryUntilSuccess(ctx, func() error {
		replicaCount, err := p.scale.readReplicaCount(ctx)
		if err != nil {
			return err
		}
		if p.ordinal < replicaCount && p.isAwaitedBySoleVoter(ctx, identity) {
			return nil
		}
		return p.callCluster(ctx, replicaCount, func(_ context.Context, _ *clientv3.Client, listed *clientv3.MemberListResponse) error {
			if listed.Header.ClusterId != identity.ClusterID {
				return fmt.Errorf("this pod may have the last data of cluster %x, and the other pods run cluster %x; delete its claim to let it join",
					identity.ClusterID, listed.Header.ClusterId)
			}
			index := slices.IndexFunc(listed.Members, p.isOwnMember)
			if p.ordinal >= replicaCount || index >= 0 && listed.Members[index].Name != "" {
				return errors.New("this removed member is beyond the replica count, or the cluster still lists it")
			}
			return nil
		})
	})
	if !isConfirmed {
		return nil
	}
	return storage.MoveStateAside(vfs.OS{}, p.Settings.DataDirectory, removedDirectoryName)
}

// isAwaitedBySoleVoter reports whether the first pod is the only voter of identity's cluster, has that member's removal, and waits
// for the listed pods because it may be an old copy. It then has every write of that member, and starts once this pod answers as an empty one.
func (p *pod) isAwaitedBySoleVoter(ctx context.Context, identity formation.Identity) bool {
	status := p.ReadStatus(ctx, p.formatURL(p.clientURL, 0))
	return status != nil && status.SoleVoter != nil && status.SoleVoter.ClusterID == identity.ClusterID && slices.Contains(status.SoleVoter.RemovedIDs, identity.ID)
}

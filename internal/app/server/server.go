// Package server runs a member together with its client API, from start-up
// through restarts after disk failures to a graceful stop.
package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	// drainTimeout bounds the wait for calls in flight when the member stops on request.
	drainTimeout = 8 * time.Second
	// failureDrainTimeout lets the last responses of a member that has failed or was removed leave.
	failureDrainTimeout = time.Second
	// restartDelay paces restarts when a disk keeps failing.
	restartDelay = time.Second
	// minListenDuration lets probes and status reach a member that fails at each restart.
	minListenDuration = restartDelay / 2
	// progressInterval is the period of the messages that keep systemd waiting for readiness.
	progressInterval = 5 * time.Second
	// readinessPollInterval is the period at which a member that is not ready checks its leader and its backfill.
	readinessPollInterval = 20 * time.Millisecond
)

// runner holds what outlives a restart of the member.
type runner struct {
	settings     *config.Config
	memberConfig member.Config
	apiOptions   api.Options
	notify       func(state string)
	certificates *certificateMonitor
	running      atomic.Pointer[member.Member]
}

// Run serves until ctx ends, and then hands off leadership, drains the clients
// and returns nil. It returns an error if the member fails and needs an
// operator. notify receives states in the format of sd_notify.
func Run(ctx context.Context, settings *config.Config, logger *slog.Logger, notify func(state string)) error {
	if settings.PreviousDataDirectory != "" {
		if err := storage.CheckPreviousDirectory(settings.DataDirectory, settings.PreviousDataDirectory); err != nil {
			return err
		}
	}
	r := runner{settings: settings, memberConfig: newMemberConfig(settings, logger), apiOptions: api.Options{Logger: logger}, notify: notify}
	clientURLs := slices.Concat(settings.ListenClientURLs, settings.ListenClientHTTPURLs, settings.AdvertiseClientURLs)
	if err := settings.ClientTLS.SaveGeneratedCertificate(settings.DataDirectory, clientURLs); err != nil {
		logger.Warn("cannot save the certificate of --auto-tls", "error", err)
	}
	clientTLS, clientErr := settings.ClientTLS.Load(logger)
	peerTLS, peerErr := settings.PeerTLS.Load(logger)
	if err := errors.Join(clientErr, peerErr); err != nil {
		return err
	}
	copyLimit, err := raft.ParseCopyLimit(settings.InitialDiskCopies)
	if err != nil {
		return fmt.Errorf("--initial-disk-copies: %w", err)
	}
	if err := applyForceFlag(ctx, settings, logger, notify); err != nil || ctx.Err() != nil {
		return err
	}
	r.memberConfig.InitialCopyLimit = copyLimit
	r.apiOptions.ClientTLS = clientTLS.Server
	r.memberConfig.PeerServerTLS, r.memberConfig.PeerClientTLS, r.memberConfig.GetPeerAuthorities = peerTLS.Server, peerTLS.Client, peerTLS.GetAuthorities
	r.memberConfig.MayBeClient = peerTLS.MayBeClient
	if settings.DropUnsyncedWrites {
		r.memberConfig.FS = vfs.Volatile{FS: r.memberConfig.FS}
	}
	if settings.EnableFaultInjection {
		r.apiOptions.FaultyDisk = vfs.NewFaulty(r.memberConfig.FS)
		r.memberConfig.FS = r.apiOptions.FaultyDisk
	}
	if settings.Tracing.IsEnabled {
		stopTracing, err := startTracing(settings, logger)
		if err != nil {
			return err
		}
		defer stopTracing()
	}
	watchdogCtx, stopWatchdog := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatchdog()
	r.certificates = startCertificateMonitor(watchdogCtx, settings, logger)
	r.memberConfig.DescribeExpiredCertificates = r.certificates.describeExpired
	go serving.RunWatchdog(watchdogCtx, logger, r.checkAlive, notify)
	for {
		err := r.runMember(ctx)
		if shortage, isShortage := errors.AsType[*member.MemoryShortage](err); isShortage && ctx.Err() == nil {
			// An exit would make a supervisor repeat the load. The process stays, so that status and probes show the cause.
			logger.Error("leaving service", "error", shortage)
			r.memberConfig.MemoryShortage = shortage
			continue
		}
		if !member.IsRecoverable(err) {
			return err
		}
		logger.Error("restarting the member", "error", err)
		r.memberConfig.IsRestart = true
		r.memberConfig.FollowsDiskFailure = r.memberConfig.FollowsDiskFailure || vfs.IsDeviceFailure(err)
		if wait.Sleep(ctx, restartDelay) != nil {
			return nil
		}
	}
}

// NeedsJoin reports whether dataDirectory is empty, or has only what an interrupted join leaves.
// The server reports an identity that cannot be read.
func NeedsJoin(dataDirectory string) bool {
	encoded, err := storage.PeekIdentity(vfs.OS{}, dataDirectory)
	if encoded == nil {
		return err == nil
	}
	identity, err := formation.DecodeIdentity(encoded)
	return err == nil && !identity.IsFormed && identity.StateDigest == 0
}

// applyForceFlag carries out --force-new-cluster, which can take minutes. A stop meanwhile is no error.
func applyForceFlag(ctx context.Context, settings *config.Config, logger *slog.Logger, notify func(state string)) error {
	progressCtx, stopProgress := context.WithCancel(ctx)
	defer stopProgress()
	go func() {
		for wait.Sleep(progressCtx, progressInterval) == nil {
			notify("EXTEND_TIMEOUT_USEC=30000000\nSTATUS=forcing a new cluster")
		}
	}()
	if err := backup.ApplyForceFlag(ctx, settings.DataDirectory, settings.ForcesNewCluster, logger); err != nil && ctx.Err() == nil {
		return fmt.Errorf("--force-new-cluster in data directory %q: %w", settings.DataDirectory, err)
	}
	return nil
}

// checkAlive blocks if the consensus loop is stuck.
func (r *runner) checkAlive() {
	if running := r.running.Load(); running != nil {
		running.Status()
	}
}

func newMemberConfig(settings *config.Config, logger *slog.Logger) member.Config {
	limits := admission.ReadLimits()
	memberConfig := member.Config{
		Name:                    settings.Name,
		FS:                      vfs.NewAnchoredOS(),
		DataDirectory:           settings.DataDirectory,
		MarkerDirectory:         settings.MarkerDirectory,
		HostRecordDirectory:     settings.HostRecordDirectory,
		ListPeerAuthorities:     settings.PeerTLS.ListAuthorityDigests,
		ListenPeerURLs:          config.FormatURLs(settings.ListenPeerURLs),
		ClientURLs:              config.FormatURLs(settings.AdvertiseClientURLs),
		Zone:                    settings.Zone,
		InitialClusterToken:     settings.InitialClusterToken,
		JoinsExistingCluster:    settings.JoinsExistingCluster,
		FormationError:          settings.FormationError,
		PeerLocalAddress:        settings.PeerLocalAddress,
		MaxLearners:             settings.MaxLearners,
		EnableLeaseCheckpoints:  settings.EnableLeaseCheckpoints,
		ReusesPorts:             settings.ReusesPorts,
		MaxClusterVersion:       version.Cluster(settings.MaxClusterVersion),
		HeartbeatInterval:       settings.HeartbeatInterval,
		ElectionTimeout:         settings.ElectionTimeout,
		QuotaBytes:              settings.QuotaBytes,
		MaxUnsyncedBytes:        settings.MaxUnsyncedBytes,
		MaxLogBytes:             settings.MaxLogBytes,
		SegmentBytes:            settings.SegmentBytes,
		MaxWatchFragmentBytes:   settings.MaxRequestBytes,
		MaxWatchQueueBytes:      int(limits.WatchBytes),
		MaxWatcherBytes:         int(limits.WatcherBytes),
		AutoCompactionPeriod:    settings.AutoCompactionPeriod,
		AutoCompactionRevisions: settings.AutoCompactionRevisions,
		Logger:                  logger,
	}
	memberConfig.AdvertisePeerURLs = config.FormatURLs(settings.AdvertisePeerURLs)
	memberConfig.HasOutdatedInitialCluster, memberConfig.HasForceFlag = settings.HasOutdatedInitialCluster, settings.ForcesNewCluster
	for _, peer := range settings.InitialCluster {
		memberConfig.InitialCluster = append(memberConfig.InitialCluster, formation.Peer{Name: peer.Name, PeerURLs: peer.PeerURLs})
	}
	return memberConfig
}

// runMember starts the member and its API, and stops both when ctx ends or the member fails.
func (r *runner) runMember(ctx context.Context) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), r.certificates)
	r.memberConfig.Registerer, r.apiOptions.Registry = registry, registry
	running, err := member.Start(r.memberConfig)
	if err != nil {
		return err
	}
	defer running.Stop()
	r.running.Store(running)
	defer r.running.Store(nil)
	r.apiOptions.Member = running
	server, err := api.Start(r.settings, r.apiOptions)
	if err != nil {
		return err
	}
	defer server.Close()
	listenDeadline := time.Now().Add(minListenDuration)

	r.reportReadiness(ctx, running, server)
	timeout := failureDrainTimeout
	select {
	case <-running.Done():
	case <-running.DiskFailed():
		// If all disks have failed, no handoff can succeed.
		handoffCtx, cancel := context.WithTimeout(context.Background(), failureDrainTimeout)
		running.Resign(handoffCtx)
		cancel()
		if member.IsRecoverable(running.Err()) {
			running.PostponeRestart(ctx)
		}
	case <-ctx.Done():
		r.apiOptions.Logger.Info("stopping: handing off leadership and draining clients")
		running.Resign(context.Background())
		server.DelayStop()
		timeout = drainTimeout
	}
	if member.IsRecoverable(running.Err()) {
		_ = wait.Sleep(ctx, time.Until(listenDeadline))
	}
	drainCtx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	context.AfterFunc(drainCtx, running.CancelSlowReads)
	server.Drain(drainCtx)
	return running.Err()
}

// reportReadiness returns once the member serves with a leader, its history and its clients, fails or must stop. Until
// then it extends systemd's start timeout, which would otherwise interrupt a catch-up.
func (r *runner) reportReadiness(ctx context.Context, running *member.Member, server *api.Server) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		// An initial member's mode is ModeServe during the first election, so the leader is read before the mode.
		hasLeader := running.GetView().Leader != 0
		decision, changed := running.GetDecision()
		if hasLeader && decision.Mode != routing.ModeUnavailable && running.CheckHistory() == nil && server.CheckClientsReturned(ctx) == nil {
			r.apiOptions.Logger.Info("ready to serve client requests", "client_urls", r.memberConfig.ClientURLs)
			r.notify(daemon.SdNotifyReady + "\nSTATUS=serving")
			return
		}
		select {
		case <-changed:
		case <-time.After(readinessPollInterval):
		case <-ticker.C:
			status := running.Status()
			r.notify("EXTEND_TIMEOUT_USEC=30000000\nSTATUS=" + status.Phase + " " + status.ModeReason + " " + status.CatchUp)
		case <-running.Done():
			return
		case <-running.DiskFailed():
			return
		case <-ctx.Done():
			return
		}
	}
}

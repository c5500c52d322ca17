package main

import (
	"context"
	"errors"
	"log/slog"
	"os/signal"
	"runtime"
	"sync"
	"syscall"

	"github.com/coreos/go-systemd/v22/daemon"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/hugeheap"
	"steadykv.example/steadykv/internal/base/processors"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/node/member"
)

// runServer runs one member in this process until ctx ends. runMember is server.Run, or a function that calls it.
func runServer(ctx context.Context, settings *config.Config, runMember func(context.Context, *config.Config, *slog.Logger, func(state string)) error) error {
	limits := admission.ReadLimits()
	defer runtime.KeepAlive(tuneRuntime(ctx, limits, computeHeapHeadroom(uint64(limits.TotalBytes)), processors.MemberMinCount))
	go hugeheap.Run(ctx)
	return runService(ctx, settings, func(logger *slog.Logger, notify func(state string)) error {
		logger.Info("starting steadykv", "version", version.Release, "name", settings.Name, "data_dir", settings.DataDirectory,
			"client_urls", config.FormatURLs(settings.ListenClientURLs), "peer_urls", config.FormatURLs(settings.ListenPeerURLs))
		err := runMember(ctx, settings, logger, notify)
		if errors.Is(err, member.ErrRemoved) {
			// The exit status is 0, as in etcd, so that a supervisor does not restart the member.
			logger.Error("exiting", "reason", err)
			return nil
		}
		return err
	})
}

// runService opens the log, locks the pages and calls serve, whose notify sends a state to systemd.
func runService(ctx context.Context, settings *config.Config, serve func(logger *slog.Logger, notify func(state string)) error) error {
	// Otherwise Go ends the process at a write to standard output or error whose reader is gone.
	signal.Ignore(syscall.SIGPIPE)
	logger, flushLog, err := settings.OpenLogger()
	if err != nil {
		return err
	}
	defer flushLog()
	for _, notice := range settings.Notices {
		logger.Warn("setting has no effect", "setting", notice.Setting, "reason", notice.Reason)
	}
	if err := lockPages(settings.LocksMemory, logger); err != nil {
		return err
	}
	notifySystemd := func(state string) {
		if _, err := daemon.SdNotify(false, state); err != nil {
			logger.Warn("cannot notify systemd", "state", state, "error", err)
		}
	}
	notifyStopping := sync.OnceFunc(func() { notifySystemd(daemon.SdNotifyStopping) })
	context.AfterFunc(ctx, notifyStopping)
	defer notifyStopping()
	err = serve(logger, notifySystemd)
	switch {
	case err == nil:
	case settings.HasLogFile():
		logger.Log(ctx, config.LevelFatal, "exiting after a failure", "error", err)
	default:
		logger.Log(ctx, config.LevelFatal, "exiting after a failure; the cause follows on standard error")
	}
	return err
}

package server

import (
	"context"

	"github.com/coreos/go-systemd/v22/daemon"

	"steadykv/internal/wait"
)

// notificationsPerWatchdogTimeout lets several notifications be late.
const notificationsPerWatchdogTimeout = 4

// runWatchdog notifies systemd's watchdog, if it is enabled, while the member would pass /livez.
// A hung disk or a lost quorum does not stop it, because a restart would not help.
func (r *runner) runWatchdog(ctx context.Context) {
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		r.apiOptions.Logger.Warn("cannot read the timeout of systemd's watchdog", "error", err)
	}
	for timeout > 0 && wait.Sleep(ctx, timeout/notificationsPerWatchdogTimeout) == nil {
		if running := r.running.Load(); running != nil {
			running.Status() // It blocks if the consensus loop is stuck.
		}
		r.notify(daemon.SdNotifyWatchdog)
	}
}

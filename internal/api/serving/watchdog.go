package serving

import (
	"context"
	"log/slog"

	"github.com/coreos/go-systemd/v22/daemon"

	"steadykv.example/steadykv/internal/base/wait"
)

// notificationsPerWatchdogTimeout lets several notifications be late.
const notificationsPerWatchdogTimeout = 4

// RunWatchdog notifies systemd's watchdog, if it is enabled, until ctx ends or checkAlive blocks.
// A hung disk or a lost quorum does not stop it, because a restart would not help.
func RunWatchdog(ctx context.Context, logger *slog.Logger, checkAlive func(), notify func(state string)) {
	timeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		logger.Warn("cannot read the timeout of systemd's watchdog", "error", err)
	}
	for timeout > 0 && wait.Sleep(ctx, timeout/notificationsPerWatchdogTimeout) == nil {
		checkAlive()
		notify(daemon.SdNotifyWatchdog)
	}
}

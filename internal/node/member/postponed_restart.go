package member

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
)

// maxLeaderlessDuration outlasts an election. A member that follows no leader for longer has nothing to forward to.
const maxLeaderlessDuration = 5 * time.Second

// PostponeRestart follows DiskFailed. A restart needs a sync, and a member forwards nothing during it. So this waits,
// as a member with a hung disk does, until a sync stops failing, no other member leads, the member fails or ctx ends.
// It also returns if no file opens: a file system that has shut down can be mounted again only after its files are closed.
func (m *Member) PostponeRestart(ctx context.Context) {
	n := m.node.Load()
	if n == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()
	// A probe can hang.
	go func() {
		defer cancel()
		for err := n.storage.ProbeSync(); vfs.IsDeviceFailure(err) && IsRecoverable(err) && n.storage.ProbeOpen() == nil; err = n.storage.ProbeSync() {
			if wait.Sleep(ctx, openRetryInterval) != nil {
				return
			}
		}
	}()
	for leaderTime := time.Now(); time.Since(leaderTime) < maxLeaderlessDuration && wait.Sleep(ctx, writeRetryInterval) == nil; {
		if leader := n.replica.GetLeader(); leader != 0 && leader != n.identity.ID {
			leaderTime = time.Now()
		}
	}
}

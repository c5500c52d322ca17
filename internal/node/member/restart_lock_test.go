package member

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

func TestRestartWaitsForLockOfPreviousMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := storage.Config{FS: vfs.NewMemory(), Directory: "/data"}
		m := &Member{resources: resources{config: Config{Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context()}}
		m.disk = newDiskState(&m.config)
		previous, err := m.openStorage(config)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(10*stopTimeout, previous.CloseWithoutFlush)
		if _, err := m.openStorage(config); !errors.Is(err, vfs.ErrLocked) {
			t.Fatalf("a first start returned %v, expected %v", err, vfs.ErrLocked)
		}
		m.config.IsRestart = true
		reopened, err := m.openStorage(config)
		if err != nil {
			t.Fatal(err)
		}
		reopened.CloseWithoutFlush()
	})
}

// A member applies entries that its own disk does not have.
func TestRestoreAdviceDoesNotRelyOnAppliedIndex(t *testing.T) {
	for _, status := range []raft.Status{{Recovery: raft.RecoveryStartMembers}, {Recovery: raft.RecoveryRestore}} {
		if advice := strings.Join(describeRecovery(status), "\n"); strings.Contains(advice, "applied index") || !strings.Contains(advice, "export` on every member") {
			t.Errorf("the advice is %q, expected an export of every member", advice)
		}
	}
}

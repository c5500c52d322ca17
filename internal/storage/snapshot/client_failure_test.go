package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// runImport imports the state of log into machine. It cancels an import that does not end within a few rounds.
func runImport(t *testing.T, machine *state.Machine, log *testLog, syncErr error) error {
	const maxDialCount = 50
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, dialCount := startSource(t, &Source{Machine: log.machine}), 0
	client := &Client{
		Receiver:    NewReceiver(ReceiverConfig{Machine: machine, ApplyTransfer: func(record []byte) error { return machine.ApplyTransfer(record, 0) }}),
		ListSources: func() []uint64 { return []uint64{1} },
		Dial: func(ctx context.Context, _ uint64) (net.Conn, error) {
			dialCount++
			if dialCount > maxDialCount {
				cancel()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
		},
		GetUnsyncedBytes: func() int64 { return 0 },
		WaitDurable:      func(context.Context) error { return syncErr },
		OnProgress:       func(Progress, error) {},
		Logger:           slog.New(slog.DiscardHandler),
	}
	return client.Import(ctx, log.getLastIndex)
}

func TestImportReportsErrorsThatNoRetryCanFix(t *testing.T) {
	log, mismatchedLog := newTestLog(t, 1), newTestLog(t, 2)
	log.commitPuts(0, 10, 10)
	mismatchedLog.commitPuts(0, 5, 10)
	if err := runImport(t, mismatchedLog.machine, log, nil); !errors.Is(err, mvcc.ErrImportMismatch) {
		t.Errorf("an import over foreign state returned %v, expected %v", err, mvcc.ErrImportMismatch)
	}
	if err := runImport(t, newMachine(t), log, syscall.EIO); !errors.Is(err, syscall.EIO) {
		t.Errorf("an import whose sync failed returned %v, expected %v", err, syscall.EIO)
	}
}

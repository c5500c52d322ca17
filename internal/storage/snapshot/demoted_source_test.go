package snapshot

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
)

// requireImportWithin runs in a synctest bubble. The source with ID i delivers sourceRates[i] bytes per second.
func requireImportWithin(t *testing.T, timeout time.Duration, log *testLog, sourceRates []int, listSources func() []uint64, options ...func(*Client)) {
	machine := newMachine(t)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer time.Sleep(time.Second) // for the readers that are in throttledConnection.Read
	defer cancel()
	client := &Client{
		Receiver:    NewReceiver(ReceiverConfig{Machine: machine, ApplyTransfer: func(record []byte) error { return machine.ApplyTransfer(record, 0) }}),
		ListSources: listSources,
		Dial: func(_ context.Context, peer uint64) (net.Conn, error) {
			dialed, accepted := net.Pipe()
			go (&Source{Machine: log.machine}).serveConnection(ctx, accepted, newStreamSlots())
			return throttledConnection{dialed, sourceRates[peer]}, nil
		},
		GetUnsyncedBytes: func() int64 { return 0 },
		WaitDurable:      func(context.Context) error { return nil },
		OnProgress:       func(Progress, error) {},
		Logger:           slog.New(slog.DiscardHandler),
	}
	for _, applyOption := range options {
		applyOption(client)
	}
	err := client.Import(ctx, log.getLastIndex)
	if ctx.Err() != nil {
		t.Fatalf("the import has not finished after %v", timeout)
	}
	require.NoError(t, err)
}

// Bug 1285: the fast source ranks last once its stream has begun. The slow one would need 64 s, and is measured after 10 s.
func TestImportReturnsFromASlowSourceToADemotedFastOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		log, ranking := newTestLog(t, 1), []uint64{0, 1}
		log.commitPuts(0, 256, 64<<10)
		requireImportWithin(t, 30*time.Second, log, []int{50 << 20, 256 << 10}, func() []uint64 {
			defer func() { ranking = []uint64{1, 0} }()
			return ranking
		})
	})
}

// Bug 1412: a response needs 48 s or 192 s, and its bytes flow all the time.
func TestImportFinishesIfOneResponseOutlastsTheReceiverTimeout(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{64 << 10, 16 << 10} {
		synctest.Test(t, func(t *testing.T) {
			const valueCount, valueBytes = 3, 3 << 20
			log := newTestLog(t, 1)
			log.commitPuts(0, valueCount, valueBytes)
			transferTime := time.Duration(valueCount*valueBytes/bytesPerSecond) * time.Second
			requireImportWithin(t, transferTime*11/10, log, []int{bytesPerSecond}, func() []uint64 { return []uint64{0} })
		})
	}
}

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

// throttledConnection delivers bytesPerSecond.
type throttledConnection struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConnection) Read(destination []byte) (int, error) {
	count, err := c.Conn.Read(destination[:min(len(destination), c.bytesPerSecond/10)])
	time.Sleep(time.Duration(count) * time.Second / time.Duration(c.bytesPerSecond))
	return count, err
}

// The import has 8 MiB, in chunks that take a slow source longer than the measurement of its rate.
func TestSlowSourceIsReplacedOnlyByAFasterOne(t *testing.T) {
	const slowRate, fastRate, unreachable = 64 << 10, 50 << 20, 0
	for name, test := range map[string]struct {
		sourceRates []int
		timeout     time.Duration
	}{
		"the last is fast":         {[]int{slowRate, slowRate, fastRate}, 30 * time.Second},
		"all are slow":             {[]int{slowRate, slowRate, slowRate}, 4 * time.Minute},
		"the other is unreachable": {[]int{slowRate, unreachable}, 4 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log, machine := newTestLog(t, 1), newMachine(t)
				log.commitPuts(0, 128, 64<<10)
				ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
				defer time.Sleep(time.Second) // for the readers that are in throttledConnection.Read
				defer cancel()
				client := &Client{
					Receiver:    NewReceiver(ReceiverConfig{Machine: machine, ApplyTransfer: func(record []byte) error { return machine.ApplyTransfer(record, 0) }}),
					ListSources: func() []uint64 { return []uint64{0, 1, 2}[:len(test.sourceRates)] },
					Dial: func(_ context.Context, peer uint64) (net.Conn, error) {
						if test.sourceRates[peer] == unreachable {
							return nil, net.ErrClosed
						}
						dialed, accepted := net.Pipe()
						go (&Source{Machine: log.machine}).serveConnection(ctx, accepted, newStreamSlots())
						return throttledConnection{dialed, test.sourceRates[peer]}, nil
					},
					GetUnsyncedBytes: func() int64 { return 0 },
					WaitDurable:      func(context.Context) error { return nil },
					OnProgress:       func(Progress, error) {},
					Logger:           slog.New(slog.DiscardHandler),
				}
				require.NoError(t, client.Import(ctx, log.getLastIndex))
			})
		})
	}
}

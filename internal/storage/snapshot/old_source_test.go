package snapshot

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// oldSourceConnection makes the source take progressSignal for appliedSignal, as release 0.5.0 does.
type oldSourceConnection struct{ net.Conn }

func (c oldSourceConnection) Write(data []byte) (int, error) {
	if len(data) == 1 {
		data = []byte{appliedSignal}
	}
	return c.Conn.Write(data)
}

// Bug 2360: beside a source that may run 0.5.0, only a response that needs over 30 s causes a second stream.
func TestImportBelowClusterVersion5RepeatsAtMostOneResponse(t *testing.T) {
	t.Parallel()
	const valueCount, valueBytes = 6, 3 << 20
	for _, test := range []struct {
		responseSeconds, repeatedSeconds int
		isSourceOld                      bool
	}{{22, 0, true}, {28, 0, true}, {48, 30, false}, {192, 30, false}} {
		synctest.Test(t, func(t *testing.T) {
			log := newTestLog(t, 1)
			log.commitPuts(0, valueCount, valueBytes)
			timeout := time.Duration(valueCount*test.responseSeconds+test.repeatedSeconds+5) * time.Second
			requireImportWithin(t, timeout, log, []int{valueBytes / test.responseSeconds}, func() []uint64 { return []uint64{0} }, func(client *Client) {
				client.AllowsOldSource = func() bool { return true }
				if dial := client.Dial; test.isSourceOld {
					client.Dial = func(ctx context.Context, peer uint64) (net.Conn, error) {
						connection, err := dial(ctx, peer)
						return oldSourceConnection{connection}, err
					}
				}
			})
		})
	}
}

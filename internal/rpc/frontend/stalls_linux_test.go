package frontend

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// losePackets returns once conn has retransmitted. Its client receives nothing until setAcceptedBytes.
func (f *drainFixture) losePackets(client testhttp2.Client, conn *Connection) {
	f.setAcceptedBytes(client, 0)
	conn.grpc.Ping(func() {})
	f.waitUntil("the connection has lost a packet", func() bool {
		sample, _ := readLinkSample(conn.socket.raw)
		return sample.lossCount > 0
	})
}

func TestServedConnectionIsDrainedWhenItStalls(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	client, conn := f.connectRawClient()
	// A busy client with a stream is served until a redirect proves its alternative.
	conn.RecordStream()
	f.losePackets(client, conn)
	f.setAcceptedBytes(client, 1<<20)
	f.startDrain()
	f.waitUntil("the connection is drained", conn.IsDraining)
}

func TestNoTrialBeginsWhileStreamsOfItsAddressMove(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold, f.drained.timing.moveDuration = time.Second, 3*time.Second
	client, conn := f.connectRawClient()
	conn.RecordStream()
	conn.client.lastRequestTime.Store(0)
	f.losePackets(client, conn)
	f.startDrain()
	f.waitUntil("the GOAWAY is sent", conn.IsDraining)
	time.Sleep(100 * time.Millisecond) // The next connection is expected just after that.
	testhttp2.Dial(t, f.drained.address)
	f.waitForHeld(1)
	if time.Sleep(2 * time.Second); f.drained.CountHeldConnections() != 1 {
		t.Fatal("the trial began before the client had seen the end of its streams")
	}
	f.setAcceptedBytes(client, 1<<20)
	f.waitForHeld(0)
}

func TestConnectionThatLosesPacketsSwitchesToBBR(t *testing.T) {
	t.Parallel()
	for _, isDrained := range []bool{false, true} {
		f := newDrainFixture(t, false)
		client, conn := f.connectRawClient()
		for _, name := range []string{"bbr", "reno"} {
			var err error
			_ = conn.socket.raw.Control(func(descriptor uintptr) {
				err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
			})
			if err != nil {
				t.Skipf("select the congestion controller %s: %v", name, err)
			}
		}
		conn.RecordStream()
		conn.client.lastRequestTime.Store(0)
		if f.losePackets(client, conn); isDrained {
			f.startDrain()
		}
		f.waitUntil("the connection uses BBR", func() bool {
			if !isDrained {
				f.drained.MeasureLinks(time.Now())
			}
			var name string
			_ = conn.socket.raw.Control(func(descriptor uintptr) {
				name, _ = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			})
			return name == "bbr"
		})
	}
}

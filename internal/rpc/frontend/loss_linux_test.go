package frontend

import (
	"math"
	"testing"
	"time"

	"golang.org/x/net/http2"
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

func TestQuietConnectionIsDrainedWhenItStallsAfterARedirect(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	f.drained.timing.busyDuration = 0
	client, conn := f.connectRawClient()
	f.losePackets(client, conn)
	f.setAcceptedBytes(client, 1<<20)
	f.startDrain()
	// The client answers no ping.
	conn.RecordRedirect([]byte("request"))
	f.waitUntil("the connection is drained", conn.IsDraining)
}

func TestNoProbeBeginsWhileStreamsOfItsAddressMove(t *testing.T) {
	t.Parallel()
	f := newDrainFixture(t, false)
	f.drained.timing.firstHold = time.Second
	client, conn := f.connectRawClient()
	conn.RecordStream()
	conn.client.lastRequestTime.Store(0)
	f.losePackets(client, conn)
	f.startDrain()
	f.waitUntil("the GOAWAY is sent", conn.IsDraining)
	time.Sleep(100 * time.Millisecond) // The next connection is expected just after that.
	testhttp2.Dial(t, f.drained.address)
	f.waitForHeld(1)
	time.Sleep(2 * time.Second)
	if f.drained.CountHeldConnections() != 1 {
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
		f.losePackets(client, conn)
		if isDrained {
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

// gRPC could not repeat a call that the GOAWAY of another server has excluded already.
func TestSecondSlowServerExcludesNoCallInTransit(t *testing.T) {
	t.Parallel()
	for _, isStarved := range []bool{false, true} {
		f := newDrainFixture(t, false)
		client, conn := f.connectRawClient()
		conn.client.check.hasLeft.Store(true)
		if isStarved {
			f.drained.config.PriorityGate.OpenUntil(time.Now().Add(-time.Millisecond))
		}
		fetchConnectionCounts(t, f.drained.connectionCounts, f.peer.connectionCounts)
		startTime := time.Now()
		f.drained.StartDrain(math.Inf(1), false)
		for testhttp2.ReadFrame[*http2.GoAwayFrame](t, client).LastStreamID == math.MaxInt32 {
		}
		if elapsed := time.Since(startTime); elapsed < deferredRejectionTimeout {
			t.Errorf("isStarved=%t: the final GOAWAY came after %v, expected at least %v", isStarved, elapsed, deferredRejectionTimeout)
		}
	}
}

func TestAcceptedSocketHasAShortRetransmissionTimeout(t *testing.T) {
	t.Parallel()
	_, conn := newDrainFixture(t, false).connectRawClient()
	var microseconds int
	var err error
	_ = conn.socket.raw.Control(func(descriptor uintptr) {
		microseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, optionMinTimeoutMicroseconds)
	})
	if err != nil {
		t.Skipf("read TCP_RTO_MIN_US: %v", err)
	}
	// The kernel rounds up to its tick of at most 10 ms.
	if timeout := time.Duration(microseconds) * time.Microsecond; timeout > minRetransmissionTimeout+10*time.Millisecond {
		t.Errorf("timeout=%v, expected %v", timeout, minRetransmissionTimeout)
	}
}

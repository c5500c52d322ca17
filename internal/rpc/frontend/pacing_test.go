package frontend

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func newFixedCongestion(isCongested bool) func() bool { return func() bool { return isCongested } }

// newTestSlots returns slots for synctest's clock, each of whose yields takes yieldDuration.
func newTestSlots(slotCount int, yieldDuration time.Duration) *handshakeSlots {
	return &handshakeSlots{countSlots: func() int { return slotCount }, yield: func() { time.Sleep(yieldDuration) }}
}

// runHandshakes queues count handshakes of 1 ms in the order of their indexes, and returns the indexes in the order of their starts.
func runHandshakes(t *testing.T, slots *handshakeSlots, count int) (order []int) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	for i := range count {
		group.Go(func() {
			h := handshake{slots: slots}
			if err := h.acquireSlot(); err != nil {
				t.Error(err)
			}
			defer h.releaseSlot()
			mutex.Lock()
			order = append(order, i)
			mutex.Unlock()
			time.Sleep(time.Millisecond)
		})
		synctest.Wait()
	}
	group.Wait()
	return order
}

func TestConnectionPacerYieldsAfterEachBurst(t *testing.T) {
	yieldCount := 0
	pacer := connectionPacer{yield: func() { yieldCount++ }}
	for range 3 * connectionBurst {
		pacer.waitForTurn()
	}
	if yieldCount != 3 {
		t.Errorf("yields=%d, expected 3", yieldCount)
	}
}

// backlogListener returns connections without blocking, as a listener with a full backlog does.
type backlogListener struct {
	net.Listener
	connections []net.Conn
	onAccept    func()
}

func (l *backlogListener) Accept() (conn net.Conn, err error) {
	if len(l.connections) == 0 {
		return nil, net.ErrClosed
	}
	l.onAccept()
	conn, l.connections = l.connections[0], l.connections[1:]
	return conn, nil
}

func TestEstablishedConnectionIsReadDuringBurstsOfConnections(t *testing.T) {
	const burstCount, maxAttemptCount = 12, 8
	const connectionCount = burstCount * connectionBurst
	socket := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer socket.Close()
	connect := func(t *testing.T) (client, server net.Conn) {
		client, server = require.Value(net.Dial("tcp", socket.Addr().String())), require.Value(socket.Accept())
		t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
		return client, server
	}
	for name, runBursts := range map[string]func(t *testing.T, f *Frontend, sendByte func()){
		"accepts": func(t *testing.T, f *Frontend, sendByte func()) {
			backlog := &backlogListener{Listener: socket, onAccept: sendByte}
			for range connectionCount {
				_, server := connect(t)
				backlog.connections = append(backlog.connections, server)
			}
			f.acceptConnections(backlog, &listener{frontend: f, kind: PortShared})
		},
		"cleanups": func(_ *testing.T, f *Frontend, sendByte func()) {
			for range connectionCount {
				f.disconnections.pacer.waitForTurn()
				sendByte()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
			// Without yields, the runtime polls the network once in 10 ms. With them, an attempt
			// fails only if the kernel deschedules the reader's thread during a system call.
			var readCounts []int64
			for range maxAttemptCount {
				client, server := connect(t)
				var readCount atomic.Int64
				go func() {
					for buffer := make([]byte, connectionCount); ; readCount.Add(1) {
						if _, err := server.Read(buffer); err != nil {
							return
						}
					}
				}()
				runBursts(t, newTestFrontend(t, 2*connectionCount), func() { require.Value(client.Write([]byte{0})) })
				count := readCount.Load()
				if count >= burstCount/2 {
					return
				}
				readCounts = append(readCounts, count)
			}
			t.Errorf("readCounts=%v in attempts of %d bursts, expected one of at least %d", readCounts, burstCount, burstCount/2)
		})
	}
}

func TestHandshakesTakeIdleTimeAndAQuarterOfBusyTime(t *testing.T) {
	// 300 handshakes occupy 3 slots for 100 ms. With yields of 12 ms, each slice has 4 or 5 of them for each slot.
	for yieldDuration, expected := range map[time.Duration][2]time.Duration{
		0:                     {100 * time.Millisecond, 100 * time.Millisecond},
		12 * time.Millisecond: {300 * time.Millisecond, 400 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			runHandshakes(t, newTestSlots(3, yieldDuration), 300)
			if elapsed := time.Since(startTime); elapsed < expected[0] || elapsed > expected[1] {
				t.Errorf("yieldDuration=%v: the handshakes took %v, expected a time within %v", yieldDuration, elapsed, expected)
			}
		})
	}
}

func TestHandshakesLeaveProcessorsToOtherWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct{ processorCount, expected, expectedInCongestion int }{{1, 1, 1}, {2, 2, 1}, {3, 2, 1}, {8, 7, 4}} {
		runtime.GOMAXPROCS(c.processorCount)
		count, countInCongestion := newHandshakeSlots(newFixedCongestion(false)).countSlots(), newHandshakeSlots(newFixedCongestion(true)).countSlots()
		if count != c.expected || countInCongestion != c.expectedInCongestion {
			t.Errorf("%d slots, and %d during congestion, expected %+v", count, countInCongestion, c)
		}
	}
}

func TestClientsReachEitherOfTwoServersFirst(t *testing.T) {
	const clientCount = 1000
	synctest.Test(t, func(t *testing.T) {
		// The first server is 10% of the queue ahead. In the order of arrival it would be the first for all clients.
		leads := make([]int, clientCount)
		for position, client := range runHandshakes(t, newTestSlots(1, 0), clientCount) {
			leads[client] = clientCount/10 - position
		}
		firstCount := 0
		for position, client := range runHandshakes(t, newTestSlots(1, 0), clientCount) {
			if leads[client]+position > 0 {
				firstCount++
			}
		}
		// The mean is 595, and the standard deviation below 16.
		if firstCount < 450 || firstCount > 750 {
			t.Errorf("%d of %d clients reached the first server first, expected about 600", firstCount, clientCount)
		}
	})
}

func TestHandshakeThatGetsNoSlotIsRejected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newTestSlots(1, 0)
		first, second := handshake{slots: slots}, handshake{slots: slots}
		_ = first.acquireSlot()
		startTime := time.Now()
		if err := second.acquireSlot(); err == nil || time.Since(startTime) != maxHandshakeDelay {
			t.Errorf("acquireSlot returned %v after %v, expected an error after %v", err, time.Since(startTime), maxHandshakeDelay)
		}
		second.releaseSlot()
		first.releaseSlot()
		if synctest.Wait(); slots.heldCount != 0 || len(slots.unbegun) != 0 {
			t.Errorf("%d slots are held and %d handshakes wait, expected none", slots.heldCount, len(slots.unbegun))
		}
	})
}

func TestCleanupAfterDisconnectionIsPaced(t *testing.T) {
	f, address := startFrontend(t)
	client := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	var hasYielded atomic.Bool
	f.disconnections.mutex.Lock()
	f.disconnections.pacer = connectionPacer{yield: func() { hasYielded.Store(true) }, turnCount: connectionBurst - 1}
	f.disconnections.mutex.Unlock()
	if err := client.Conn.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if err := wait.Until(t.Context(), 10*time.Second, "the connection is removed", func() bool { return f.CountConnections() == 0 }); err != nil {
		t.Fatal(err)
	}
	if !hasYielded.Load() {
		t.Error("the connection was removed without a turn of the pacer")
	}
}

func TestBegunHandshakeOvertakesNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newTestSlots(1, 0)
		begun := handshake{slots: slots}
		_ = begun.acquireSlot()
		var startedCount atomic.Int64
		for range 100 {
			go func() {
				other := handshake{slots: slots}
				_ = other.acquireSlot()
				startedCount.Add(1)
				time.Sleep(time.Millisecond)
				other.releaseSlot()
			}()
		}
		synctest.Wait()
		begun.releaseSlot()
		synctest.Wait()
		if err := begun.acquireSlot(); err != nil || startedCount.Load() > 2 {
			t.Errorf("acquireSlot returned %v after %d new handshakes, expected nil after at most 2", err, startedCount.Load())
		}
		begun.releaseSlot()
		time.Sleep(time.Second)
	})
}

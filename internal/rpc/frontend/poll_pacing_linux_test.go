package frontend

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestPollerIsPacedOnlyWhileBusyAndBatching(t *testing.T) {
	const step = pollPeriod / 4
	isBatching, now := true, time.Duration(0)
	pacer := pollPacer{isBatching: func() bool { return isBatching }}
	checkPauses := func(situation string, gap time.Duration, count int, hadEvents bool, expected time.Duration) {
		t.Helper()
		for range count {
			now += gap
			if pause := pacer.getPause(now, hadEvents); pause != expected {
				t.Fatalf("%s: pause=%v at %v, expected %v", situation, pause, now, expected)
			}
		}
	}
	checkPauses("sparse events", 2*pollPeriod, 100, true, 0)
	now += wakeWindow
	checkPauses("the start of frequent events", 0, minPacedWakeCount-1, true, 0)
	checkPauses("frequent events", step, 1, true, pollPeriod-step)
	checkPauses("an event in each period", pollPeriod, 100, true, pollPeriod-step)
	checkPauses("an empty period", pollPeriod, 1, false, 0)
	checkPauses("the next events", step, 2, true, 0)
	isBatching = false
	checkPauses("frequent events without batching", step, 100, true, 0)
}

func (p *poller) isPaced() bool {
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	return p.pacer.isPaced
}

// countingBatcher is always batching.
type countingBatcher struct{ beginCount, endCount atomic.Int64 }

func (*countingBatcher) IsBatching() bool { return true }
func (b *countingBatcher) BeginBurst()    { b.beginCount.Add(1) }
func (b *countingBatcher) EndBurst()      { b.endCount.Add(1) }

// startPacing has the effect of frequent events.
func (p *poller) startPacing(batcher Batcher) {
	p.wakeMutex.Lock()
	defer p.wakeMutex.Unlock()
	p.config.Batcher, p.endBurst, p.pacer.isBatching, p.pacer.isPaced = batcher, batcher.EndBurst, batcher.IsBatching, true
	p.events.setWakesSuspended(true)
}

func TestPacedPollerLeavesNoBacklogAndResumesItsWakes(t *testing.T) {
	f := startEchoFrontend(t, 0)
	client := testhttp2.Dial(t, f.address)
	checkEcho(t, client, 1)
	raw, err := client.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	// The server ignores frames of an unknown type. They fill its buffer.
	var frames bytes.Buffer
	framer := http2.NewFramer(&frames, nil)
	for frames.Len() < recordBufferBytes {
		_ = framer.WriteRawFrame(0xee, 0, 0, make([]byte, 1000))
	}
	_ = framer.WritePing(false, [8]byte{})
	batcher := new(countingBatcher)
	for round := range uint32(5) {
		f.poller.startPacing(batcher)
		_, _ = client.Conn.Write(frames.Bytes())
		waitUntil(t, "the server's socket has the frames", func() bool { return countUnacknowledgedBytes(raw) == 0 })
		// No alarm is pending, so only this period can read the ping.
		for _, hasMore := f.poller.handleEvents(true); hasMore; {
			_, hasMore = f.poller.handleEvents(true)
		}
		testhttp2.ReadFrame[*http2.PingFrame](t, client)
		f.poller.handleWake()
		waitUntil(t, "an empty period ends the pacing", func() bool { return !f.poller.isPaced() })
		checkEcho(t, client, 2*round+3)
	}
	waitUntil(t, "each paced period is a burst that has ended", func() bool {
		return batcher.beginCount.Load() >= 5 && batcher.endCount.Load() == batcher.beginCount.Load()
	})
}

func TestReadersShareABacklogButNoConnection(t *testing.T) {
	const connectionCount, callCount = 2 * maxReaders, 20
	type counterKey struct{}
	var totalCount, peakCount, admittedCount atomic.Int64
	f := startEchoFrontend(t, 0)
	f.config.NewContext = func(*Connection) context.Context {
		return context.WithValue(t.Context(), counterKey{}, new(atomic.Int64))
	}
	// Admit runs on the goroutine that reads the connection.
	f.config.GRPCServer = grpcserver.New(grpcserver.Config{Admit: func(ctx context.Context, _ string, _ grpcserver.Metadata) error {
		ownCount := ctx.Value(counterKey{}).(*atomic.Int64)
		if count := ownCount.Add(1); count > 1 {
			t.Errorf("%d goroutines read one connection", count)
		}
		count := totalCount.Add(1)
		if count > maxReaders+1 {
			t.Errorf("%d goroutines read connections, expected at most %d", count, maxReaders+1)
		}
		peakCount.Store(max(peakCount.Load(), count))
		time.Sleep(readerTimeSlice)
		totalCount.Add(-1)
		ownCount.Add(-1)
		admittedCount.Add(1)
		return errors.ErrUnsupported
	}})
	f.config.GRPCServer.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{{StreamName: "Echo"}}}, nil)
	var clients []testhttp2.Client
	for range connectionCount {
		client := testhttp2.Dial(t, f.address)
		// Only the first ping can be part of the input that precedes polling.
		for range 2 {
			_ = client.WritePing(false, [8]byte{})
			testhttp2.ReadFrame[*http2.PingFrame](t, client)
		}
		clients = append(clients, client)
	}
	for i := range uint32(callCount) {
		for _, client := range clients {
			testhttp2.WriteRequest(client.Framer, 2*i+1, echoPath)
		}
		time.Sleep(2 * readerTimeSlice)
	}
	waitUntil(t, "all calls are read", func() bool { return admittedCount.Load() == connectionCount*callCount })
	waitUntil(t, "the readers have ended", func() bool { return f.poller.readerCount.Load() == 0 })
	if count := peakCount.Load(); count < 2 {
		t.Errorf("peakCount=%d, expected several readers", count)
	}
}

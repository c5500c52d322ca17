package grpcserver

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// recordingTransport keeps the output, which counts as undelivered while isStalled.
type recordingTransport struct {
	mutex               sync.Mutex
	output              bytes.Buffer
	isStalled, isClosed bool
}

func (r *recordingTransport) Write(data []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.output.Write(data)
}

func (r *recordingTransport) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	return nil
}

func (r *recordingTransport) HasUndeliveredData() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isStalled
}

func (*recordingTransport) SetReading(bool) {}

// advanceTime lets duration pass with isStalled, and returns the number of GOAWAY frames so far.
func (r *recordingTransport) advanceTime(duration time.Duration, isStalled bool) (goAwayCount int, isClosed bool) {
	r.mutex.Lock()
	r.isStalled = isStalled
	r.mutex.Unlock()
	time.Sleep(duration)
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	framer := http2.NewFramer(nil, bytes.NewReader(r.output.Bytes()))
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		if frame.Header().Type == http2.FrameGoAway {
			goAwayCount++
		}
	}
	return goAwayCount, r.isClosed
}

// startRecordedConnection returns a connection on which the client has canceled a request of requestBytes.
func startRecordedConnection(t *testing.T, requestBytes int) (*Connection, *recordingTransport) {
	server, transport := newTestServer(Config{}, echoMessage, nil), new(recordingTransport)
	t.Cleanup(server.Stop)
	c, input := server.AddTransport(t.Context(), transport), bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(input, nil)
	testhttp2.WriteRequest(framer, 1, unaryPath)
	for data := range slices.Chunk(encodeMessage(requestBytes), grpcwire.MaxFrameBytes) {
		_ = framer.WriteData(1, false, data)
		c.Receive(input.Next(input.Len()))
		synctest.Wait()
	}
	_ = framer.WriteRSTStream(1, http2.ErrCodeCancel)
	c.Receive(input.Bytes())
	return c, transport
}

func TestPromptDrainWaitsForAClientWithLargeRequests(t *testing.T) {
	for requestBytes, expectedCount := range map[int]int{100: 2, maxReplayedBytes: 1} {
		synctest.Test(t, func(t *testing.T) {
			c, transport := startRecordedConnection(t, requestBytes)
			c.DrainPromptly(time.Millisecond)
			if goAwayCount, _ := transport.advanceTime(drainPingTimeout/2, true); goAwayCount != expectedCount {
				t.Errorf("requestBytes=%d: goAwayCount=%d, expected %d", requestBytes, goAwayCount, expectedCount)
			}
		})
	}
}

func TestDrainedConnectionStaysOpenUntilItsOutputIsDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, transport := startRecordedConnection(t, 100)
		c.Drain()
		for _, isStalled := range []bool{true, false} {
			if _, isClosed := transport.advanceTime(time.Minute, isStalled); isClosed == isStalled {
				t.Errorf("isStalled=%v: isClosed is %v", isStalled, isClosed)
			}
		}
	})
}

func TestStoppedServerIgnoresTheInputOfANewConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, transport := newTestServer(Config{}, nil, nil), new(recordingTransport)
		server.GracefulStop()
		server.AddTransport(t.Context(), transport).Receive([]byte(http2.ClientPreface))
		if _, isClosed := transport.advanceTime(0, false); !isClosed {
			t.Error("the transport is open")
		}
	})
}

func TestStopDoesNotWaitForAnUnresponsiveIdleClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, transport := startRecordedConnection(t, 100)
		go c.server.GracefulStop()
		if _, isClosed := transport.advanceTime(time.Second, false); !isClosed {
			t.Error("the transport is open after 1 s")
		}
	})
}

func TestPromptDrainRejectsOnlyACallWhoseRequestIsIncomplete(t *testing.T) {
	request := encodeMessage(4000)
	for _, sentBytes := range []int{0, 1400, len(request)} {
		synctest.Test(t, func(t *testing.T) {
			c, transport := startRecordedConnection(t, 100)
			var input bytes.Buffer
			framer := http2.NewFramer(&input, &transport.output)
			testhttp2.WriteRequest(framer, 3, unaryPath)
			_ = framer.WriteData(3, false, request[:sentBytes])
			c.Receive(input.Bytes())
			c.DrainPromptly(time.Millisecond)
			transport.advanceTime(time.Second, true)
			isRejected := false
			for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
				reset, isReset := frame.(*http2.RSTStreamFrame)
				isRejected = isRejected || isReset && reset.ErrCode == http2.ErrCodeRefusedStream
			}
			if isRejected != (sentBytes < len(request)) {
				t.Errorf("sentBytes=%d of %d: isRefused is %v", sentBytes, len(request), isRejected)
			}
		})
	}
}

func TestStarvedDrainRejectsOnlyARepeatableCall(t *testing.T) {
	for _, isRepeatable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, transport := startRecordedConnection(t, 100)
			c.server.config.IsRepeatable = func(string) bool { return isRepeatable }
			var input bytes.Buffer
			framer := http2.NewFramer(&input, &transport.output)
			testhttp2.WriteRequest(framer, 3, unaryPath)
			c.Receive(input.Bytes())
			synctest.Wait()
			c.DrainStarved(0, nil)
			isRejected, goAwayCount := false, 0
			// No other goroutine has to run first.
			for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
				isRejected = isRejected || frame.Header().Type == http2.FrameRSTStream && frame.Header().StreamID == 3
				if frame.Header().Type == http2.FrameGoAway {
					goAwayCount++
				}
			}
			if isRejected != isRepeatable || goAwayCount != 1 {
				t.Errorf("isRepeatable=%t: isRefused=%t and goAwayCount=%d, expected one GOAWAY", isRepeatable, isRejected, goAwayCount)
			}
		})
	}
}

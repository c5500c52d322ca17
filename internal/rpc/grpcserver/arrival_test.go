package grpcserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const testPauseDuration = time.Hour

// newPausedServer returns a server whose pause has just ended, and lasts as its latest.
func newPausedServer(config Config, handleUnary func(grpc.ServerStream) error) (_ *Server, pauseStartTime time.Time) {
	config.IsRepeatable = func(string) bool { return false }
	server, now := newTestServer(config, handleUnary, nil), time.Now()
	server.pauses.stop()
	server.pauses.runningAt.Store(int64(testPauseDuration))
	server.pauses.latest.Store(&pause{1, now.Add(-testPauseDuration), now.Add(testPauseDuration), testPauseDuration, false})
	return server, now.Add(-testPauseDuration)
}

// newDeadlineReporter returns a handler that sends the deadline of each call that may start.
func newDeadlineReporter() (handle func(grpc.ServerStream) error, deadlines chan time.Time) {
	deadlines = make(chan time.Time, 2)
	return func(call grpc.ServerStream) error {
		err := call.RecvMsg(new([]byte))
		if deadline, _ := call.Context().Deadline(); err == nil {
			deadlines <- deadline
		}
		return err
	}, deadlines
}

func writeUnaryCall(c testhttp2.Client, streamID uint32, fields ...string) {
	testhttp2.WriteRequest(c.Framer, streamID, unaryPath, fields...)
	_ = c.WriteData(streamID, true, encodeMessage(1))
}

func TestDeadlineCountsFromTheStartOfAPause(t *testing.T) {
	handle, deadlines := newDeadlineReporter()
	server, pauseStartTime := newPausedServer(Config{}, handle)
	writeUnaryCall(dialRaw(t, server), 1, "grpc-timeout", "3H")
	if timeout := (<-deadlines).Sub(pauseStartTime); timeout != 3*time.Hour {
		t.Errorf("the deadline is %v after the start of the pause, expected 3h", timeout)
	}
}

func TestCallThatMayHaveSpentItsTimeoutInAPauseIsRejected(t *testing.T) {
	for _, isClientV3 := range []bool{false, true} {
		handle, deadlines := newDeadlineReporter()
		server, _ := newPausedServer(Config{}, handle)
		c, fields := dialRaw(t, server), []string{"grpc-timeout", "90M"}
		if isClientV3 {
			fields = append(fields, rpctypes.MetadataClientAPIVersionKey, "3.7")
		}
		writeUnaryCall(c, 1, fields...)
		_ = c.WritePing(true, testhttp2.ReadFrame[*http2.PingFrame](t, c).Data)
		if isClientV3 {
			if trailers := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).Fields; trailers[len(trailers)-1].Value != "there is no connection available" {
				t.Errorf("the trailers are %v, expected the error after which clientv3 repeats a write", trailers)
			}
		} else if code := testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c).ErrCode; code != http2.ErrCodeRefusedStream {
			t.Errorf("the stream was reset with %v, expected REFUSED_STREAM", code)
		}
		sendTime := time.Now()
		writeUnaryCall(c, 3, "grpc-timeout", "1M")
		if timeout := (<-deadlines).Sub(sendTime); timeout < time.Minute || timeout > time.Minute+testTimeout {
			t.Errorf("the first call that started has the timeout %v, expected that of the second attempt", timeout)
		}
	}
}

func TestWriteWaitsForItsCancellationAfterAPause(t *testing.T) {
	for name, test := range map[string]struct {
		config Config
		fields []string
	}{
		"gRPC without a timeout":     {},
		"gRPC with a timeout, proxy": {Config{OrdersCancellations: true}, []string{"grpc-timeout", "3H"}},
		"JSON":                       {fields: []string{"content-type", "application/json"}},
	} {
		results := make(chan error)
		server, _ := newPausedServer(test.config, func(call grpc.ServerStream) error {
			results <- call.RecvMsg(new([]byte))
			return nil
		})
		server.HandleHTTP(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, err := io.ReadAll(request.Body)
			results <- errors.Join(err, server.GetArrival(request.Context()).ConfirmWrite(0))
		}))
		c := dialRaw(t, server)
		writeJSONOrCall := func(streamID uint32) {
			if name == "JSON" {
				writeHTTPHeaders(c, streamID, false, ":method", "POST", ":path", "/")
				_ = c.WriteData(streamID, true, []byte("{}"))
			} else {
				writeUnaryCall(c, streamID, test.fields...)
			}
		}
		writeJSONOrCall(1)
		writeJSONOrCall(3)
		ping := testhttp2.ReadFrame[*http2.PingFrame](t, c).Data
		select {
		case err := <-results:
			t.Fatalf("%s: a write started, with err=%v, before the ping was answered", name, err)
		case <-time.After(50 * time.Millisecond):
		}
		_ = c.WriteRSTStream(1, http2.ErrCodeCancel)
		if err := <-results; err == nil {
			t.Errorf("%s: the canceled write started", name)
		}
		_ = c.WritePing(true, ping)
		if err := <-results; err != nil {
			t.Errorf("%s: the awaited write failed: %v", name, err)
		}
	}
}

func TestHTTP1RequestFollowsTheSameRules(t *testing.T) {
	server, pauseStartTime := newPausedServer(Config{}, nil)
	defer server.Stop()
	arrival := server.GetArrival(context.Background())
	if timeout := arrival.GetDeadline(3 * time.Hour).Sub(pauseStartTime); timeout != 3*time.Hour {
		t.Errorf("the deadline is %v after the start of the pause, expected 3h", timeout)
	}
	for timeout, expected := range map[time.Duration]error{0: nil, 90 * time.Minute: errUnknownArrival, 3 * time.Hour: nil} {
		if err := arrival.ConfirmWrite(timeout); !errors.Is(err, expected) {
			t.Errorf("ConfirmWrite(%v) returned %v, expected %v", timeout, err, expected)
		}
	}
}

func TestSilentClientNeedNotAnswerThePing(t *testing.T) {
	handle, deadlines := newDeadlineReporter()
	server, _ := newPausedServer(Config{}, handle)
	c := dialRaw(t, server)
	writeUnaryCall(c, 1)
	testhttp2.ReadFrame[*http2.PingFrame](t, c)
	server.pauses.latest.Store(nil)
	select {
	case <-deadlines:
	case <-time.After(testTimeout):
		t.Error("the call has not started")
	}
}

// Bug 2571.
func TestUnreadDurationCountsUntilTheSettingsAreAcknowledged(t *testing.T) {
	handle, deadlines := newDeadlineReporter()
	server := newTestServer(Config{IsRepeatable: func(string) bool { return false }}, handle, nil)
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	c := testhttp2.Dial(t, listener.Addr().String())
	defer server.pauses.stop()
	defer server.AddConnection(WithUnreadDuration(t.Context(), time.Hour, time.Time{}), require.Value(listener.Accept())).Close()
	for index, expected := range []time.Duration{2 * time.Hour, 3 * time.Hour} {
		writeUnaryCall(c, uint32(2*index+1), "grpc-timeout", "3H")
		if timeout := time.Until(<-deadlines).Round(time.Hour); timeout != expected {
			t.Errorf("call %d has the timeout %v, expected %v", index, timeout, expected)
		}
		_ = c.WriteSettingsAck()
	}
}

// Bug 2621.
func TestPauseInTheAcceptQueueCountsOnce(t *testing.T) {
	server, pauseStartTime := newPausedServer(Config{}, nil)
	defer server.Stop()
	c := newConnection(WithUnreadDuration(t.Context(), testPauseDuration, pauseStartTime), server, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	if maxWait := (&stream{connection: c}).recordArrival(time.Now()).maxWait.Round(testPauseDuration); maxWait != testPauseDuration {
		t.Errorf("maxWait is %v, expected %v", maxWait, testPauseDuration)
	}
}

const cCoreUserAgent = "grpc-python/1.51.1 grpc-c/29.0.0 (linux; chttp2)"

// Bug 2573: that library does not repeat a call after REFUSED_STREAM. Bug 2620: its client may wait for only 96% of the timeout.
func TestCallOfTheCCoreStartsWithTheTimeoutThatRemainsAfterAPause(t *testing.T) {
	handle, deadlines := newDeadlineReporter()
	server, pauseStartTime := newPausedServer(Config{}, handle)
	c := dialRaw(t, server)
	writeUnaryCall(c, 1, "user-agent", cCoreUserAgent, "grpc-timeout", "100M")
	select {
	case deadline := <-deadlines:
		if timeout := deadline.Sub(pauseStartTime); timeout != 96*time.Minute {
			t.Errorf("the deadline is %v after the start of the pause, expected 96m", timeout)
		}
	case <-time.After(testTimeout):
		t.Fatal("the call has not started")
	}
}

func TestCallOfTheCCoreThatMayHaveExpiredInAPauseGetsAnExplanation(t *testing.T) {
	handle, deadlines := newDeadlineReporter()
	server, _ := newPausedServer(Config{}, handle)
	c := dialRaw(t, server)
	writeUnaryCall(c, 1, "user-agent", cCoreUserAgent, "grpc-timeout", "59M")
	_ = c.WritePing(true, testhttp2.ReadFrame[*http2.PingFrame](t, c).Data)
	if trailers := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).Fields; !strings.Contains(trailers[len(trailers)-1].Value, "it had no effect") || len(deadlines) > 0 {
		t.Errorf("the trailers are %v, and %d calls have started, expected errUnknownArrival and none", trailers, len(deadlines))
	}
}

func TestCallOfTheCCoreIsNoOlderThanItsAcknowledgedConnection(t *testing.T) {
	handle, deadlines := newDeadlineReporter()
	server, _ := newPausedServer(Config{}, handle)
	c := dialRaw(t, server)
	_ = c.WriteSettingsAck()
	writeUnaryCall(c, 1, "user-agent", cCoreUserAgent, "grpc-timeout", "3H")
	if timeout := time.Until(<-deadlines).Round(time.Hour); timeout != 3*time.Hour {
		t.Errorf("the timeout is %v, expected 3h", timeout)
	}
}

// Bug 2640.
func TestBlockedInputCountsUntilThePingsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(Config{IsRepeatable: func(string) bool { return false }}, nil, nil)
		defer server.Stop()
		c := newConnection(t.Context(), server, nil)
		c.areSettingsAcknowledged, c.isClosed = true, true
		c.mutex.Lock()
		defer c.mutex.Unlock()
		blockInput := func() {
			c.recordInputBlock(true)
			c.mutex.Unlock()
			time.Sleep(time.Second)
			c.mutex.Lock()
			c.recordInputBlock(false)
		}
		checkMaxWait := func(step string, expected time.Duration) {
			c.inputStartTime = time.Now()
			if arrival := c.markFinalAttempt((&stream{connection: c}).recordArrival(time.Now())); arrival.maxWait != expected {
				t.Errorf("%s: maxWait is %v, expected %v", step, arrival.maxWait, expected)
			}
		}
		for range 3 {
			blockInput()
		}
		checkMaxWait("after three blocks", 3*time.Second)
		c.handlePauseResponse(1)
		checkMaxWait("after the first response", 2*time.Second)
		blockInput()
		c.handlePauseResponse(3)
		checkMaxWait("after the third of four responses", time.Second)
		c.handlePauseResponse(4)
		checkMaxWait("after the last response", 0)
	})
}

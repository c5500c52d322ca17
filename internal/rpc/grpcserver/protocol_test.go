package grpcserver

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func dialRaw(t *testing.T, server *Server) testhttp2.Client {
	return testhttp2.Dial(t, startListener(t, server))
}

func encodeMessage(byteCount int) []byte { return testhttp2.AddMessagePrefix(make([]byte, byteCount)) }

func waitForCancellation(call grpc.ServerStream) error {
	<-call.Context().Done()
	return call.Context().Err()
}

func TestMalformedRequestsGetAStatus(t *testing.T) {
	for name, test := range map[string]struct {
		overrides []string
		data      []byte
		expected  string
	}{
		"content type":         {[]string{"content-type", "text/html"}, nil, "3"},
		"timeout":              {[]string{"grpc-timeout", "1x"}, nil, "13"},
		"encoding":             {[]string{"grpc-encoding", "unknown"}, nil, "12"},
		"binary metadata":      {[]string{"name-bin", "*"}, nil, "13"},
		"no message":           {nil, nil, "13"},
		"truncated message":    {nil, encodeMessage(10)[:9], "13"},
		"undeclared encoding":  {nil, []byte{1, 0, 0, 0, 0}, "13"},
		"invalid gzip message": {[]string{"grpc-encoding", "gzip"}, []byte{1, 0, 0, 0, 1, 0}, "13"},
	} {
		c := dialRaw(t, newTestServer(Config{}, echoMessage, nil))
		testhttp2.WriteRequest(c.Framer, 1, unaryPath, test.overrides...)
		_ = c.WriteData(1, true, test.data)
		if fields := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).Fields; len(fields) != 4 || fields[2].Value != test.expected {
			t.Errorf("%s: trailers are %v, expected grpc-status %s", name, fields, test.expected)
		}
	}
}

// grpc-js decodes grpc-message with decodeURI, which leaves escapes such as %2C in the text.
func TestStatusMessageEscapesOnlyWhatTheProtocolRequires(t *testing.T) {
	const message, expected = " failed, see a/b?c;d#e: 5%\n\u00e9 ", "%20failed, see a/b?c;d#e: 5%25%0A%C3%A9%20"
	c := dialRaw(t, newTestServer(Config{}, func(grpc.ServerStream) error { return errors.New(message) }, nil))
	testhttp2.WriteRequest(c.Framer, 1, unaryPath)
	if fields := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).Fields; fields[len(fields)-1].Value != expected {
		t.Errorf("trailers are %v, expected grpc-message %q", fields, expected)
	}
}

func TestMessageMaySpanPaddedFramesOfOneByte(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, echoMessage, nil))
	testhttp2.WriteRequest(c.Framer, 1, unaryPath)
	message := encodeMessage(3)
	for i := range message {
		_ = c.WriteDataPadded(1, i == len(message)-1, message[i:i+1], make([]byte, i))
	}
	if data := testhttp2.ReadFrame[*http2.DataFrame](t, c).Data(); !bytes.Equal(data, message) {
		t.Errorf("response is %x, expected %x", data, message)
	}
}

func TestViolationsResetTheStream(t *testing.T) {
	for name, test := range map[string]struct {
		write    func(c testhttp2.Client)
		expected http2.ErrCode
	}{
		"too many streams":   {func(c testhttp2.Client) { testhttp2.WriteRequest(c.Framer, 3, streamPath) }, http2.ErrCodeRefusedStream},
		"data after the end": {func(c testhttp2.Client) { _, _ = c.WriteData(1, true, nil), c.WriteData(1, true, nil) }, http2.ErrCodeStreamClosed},
		"window overflow":    {func(c testhttp2.Client) { _ = c.WriteWindowUpdate(1, math.MaxInt32) }, http2.ErrCodeFlowControl},
		"data beyond the window": {func(c testhttp2.Client) {
			for range streamWindowBytes/grpcwire.MaxFrameBytes + 1 {
				_ = c.WriteData(1, false, encodeMessage(grpcwire.MaxFrameBytes-grpcwire.MessagePrefixBytes))
			}
		}, http2.ErrCodeFlowControl},
	} {
		c := dialRaw(t, newTestServer(Config{MaxConcurrentStreams: 1}, nil, waitForCancellation))
		testhttp2.WriteRequest(c.Framer, 1, streamPath)
		test.write(c)
		if code := testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c).ErrCode; code != test.expected {
			t.Errorf("%s: stream was reset with %v, expected %v", name, code, test.expected)
		}
	}
}

func TestViolationsEndTheConnection(t *testing.T) {
	for name, test := range map[string]struct {
		write    func(c testhttp2.Client)
		expected http2.ErrCode
	}{
		"reused stream":   {func(c testhttp2.Client) { testhttp2.WriteRequest(c.Framer, 1, streamPath) }, http2.ErrCodeProtocol},
		"large frame":     {func(c testhttp2.Client) { _ = c.WriteData(1, false, make([]byte, grpcwire.MaxFrameBytes+1)) }, http2.ErrCodeFrameSize},
		"window overflow": {func(c testhttp2.Client) { _ = c.WriteWindowUpdate(0, math.MaxInt32) }, http2.ErrCodeFlowControl},
		"frequent pings": {func(c testhttp2.Client) {
			for range maxPingStrikes + 2 {
				_ = c.WritePing(false, keepalivePing)
			}
		}, http2.ErrCodeEnhanceYourCalm},
	} {
		c := dialRaw(t, newTestServer(Config{MinPingInterval: time.Hour}, nil, waitForCancellation))
		testhttp2.WriteRequest(c.Framer, 1, streamPath)
		test.write(c)
		if frame := testhttp2.ReadFrame[*http2.GoAwayFrame](t, c); frame.ErrCode != test.expected || frame.LastStreamID != 1 {
			t.Errorf("%s: GOAWAY has %v and stream %d, expected %v and 1", name, frame.ErrCode, frame.LastStreamID, test.expected)
		}
	}
}

func TestDeadlineInsideAResponseResetsTheStream(t *testing.T) {
	// For clientv3, a handler reports the deadline as Unavailable.
	for _, result := range []codes.Code{codes.DeadlineExceeded, codes.Unavailable} {
		c := dialRaw(t, newTestServer(Config{}, func(call grpc.ServerStream) error {
			return status.Errorf(result, "%v", call.SendMsg(new(make([]byte, 2*grpcwire.InitialWindowBytes))))
		}, nil))
		testhttp2.WriteRequest(c.Framer, 1, unaryPath, "grpc-timeout", "10m")
		if code := testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c).ErrCode; code != http2.ErrCodeCancel {
			t.Errorf("after result=%v the stream was reset with %v, expected %v", result, code, http2.ErrCodeCancel)
		}
	}
}

func TestAnnouncedStreamLimitFitsASignedInteger(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{MaxConcurrentStreams: math.MaxUint32}, nil, nil))
	if limit, _ := testhttp2.ReadFrame[*http2.SettingsFrame](t, c).Value(http2.SettingMaxConcurrentStreams); limit != math.MaxInt32 {
		t.Errorf("announced limit is %d, expected %d", limit, math.MaxInt32)
	}
}

func TestBandwidthPingIsAnsweredAfterEnoughData(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, func(call grpc.ServerStream) error { return call.SendMsg(new(make([]byte, 2*pingDeferralBytes))) }, nil))
	_, _ = c.WritePing(false, bandwidthPing), c.WritePing(false, keepalivePing)
	if data := testhttp2.ReadFrame[*http2.PingFrame](t, c).Data; data != keepalivePing {
		t.Fatalf("first answer has the payload %x, expected the keepalive's", data)
	}
	_, _ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}), c.WriteWindowUpdate(0, 1<<20)
	testhttp2.WriteRequest(c.Framer, 1, unaryPath)
	for dataBytes := 0; ; {
		switch frame := testhttp2.ReadFrame[http2.Frame](t, c).Header(); frame.Type {
		case http2.FrameData:
			dataBytes += int(frame.Length)
		case http2.FramePing:
			if dataBytes != pingDeferralBytes {
				t.Errorf("the answer followed %d bytes, expected %d", dataBytes, pingDeferralBytes)
			}
			return
		}
	}
}

func TestKeepaliveClosesAnUnresponsiveConnection(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{KeepaliveInterval: 10 * time.Millisecond, KeepaliveTimeout: time.Second}, nil, nil))
	_ = c.WritePing(true, testhttp2.ReadFrame[*http2.PingFrame](t, c).Data)
	testhttp2.ReadFrame[*http2.PingFrame](t, c)
	if _, err := c.ReadFrame(); !errors.Is(err, io.EOF) {
		t.Errorf("after an unanswered ping the client read %v, expected EOF", err)
	}
}

func TestCallInTransitDuringADrainIsServed(t *testing.T) {
	server := newTestServer(Config{}, echoMessage, nil)
	c := dialRaw(t, server)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, c)
	go server.GracefulStop()
	if data := testhttp2.ReadFrame[*http2.GoAwayFrame](t, c).DebugData(); string(data) != "graceful_stop" {
		t.Errorf("GOAWAY has the debug data %q, expected %q", data, "graceful_stop")
	}
	ping := testhttp2.ReadFrame[*http2.PingFrame](t, c).Data
	testhttp2.WriteRequest(c.Framer, 1, unaryPath)
	_ = c.WritePing(true, ping)
	if id := testhttp2.ReadFrame[*http2.GoAwayFrame](t, c).LastStreamID; id != 1 {
		t.Errorf("final GOAWAY names stream %d, expected 1", id)
	}
	testhttp2.WriteRequest(c.Framer, 3, unaryPath)
	if frame := testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c); frame.StreamID != 3 || frame.ErrCode != http2.ErrCodeRefusedStream {
		t.Errorf("read %v, expected the refusal of stream 3", frame)
	}
	_ = c.WriteData(1, true, encodeMessage(1))
	testhttp2.ReadFrame[*http2.DataFrame](t, c)
	if _, err := io.Copy(io.Discard, c.Conn); err != nil {
		t.Errorf("the drained connection ended with %v", err)
	}
}

func TestClientThatDoesNotReadIsNotRead(t *testing.T) {
	server := newTestServer(Config{}, nil, nil)
	defer server.Stop()
	clientEnd, serverEnd := net.Pipe()
	server.AddConnection(t.Context(), serverEnd)
	input := bytes.NewBufferString(http2.ClientPreface)
	for framer := http2.NewFramer(input, nil); input.Len() < 4*grpcwire.MaxOutputBytes; {
		_ = framer.WritePing(false, keepalivePing)
	}
	_ = clientEnd.SetDeadline(time.Now().Add(time.Second))
	if byteCount, err := clientEnd.Write(input.Bytes()); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the server read %d bytes of pings with error %v, expected it to pause", byteCount, err)
	}
}

// Any input gets well-formed frames, and leaves no handler running.
func FuzzConnection(f *testing.F) {
	var seed bytes.Buffer
	framer := http2.NewFramer(&seed, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 7}, http2.Setting{ID: http2.SettingHeaderTableSize})
	testhttp2.WriteRequest(framer, 1, streamPath, "grpc-timeout", "99999999H", "name-bin", "AA==")
	testhttp2.WriteRequest(framer, 3, unaryPath, "grpc-encoding", "gzip")
	_, _ = framer.WriteData(1, false, append(encodeMessage(9), encodeMessage(0)...)), framer.WriteData(3, true, encodeMessage(2))
	_, _, _ = framer.WriteWindowUpdate(1, 100), framer.WritePing(false, bandwidthPing), framer.WriteRSTStream(3, http2.ErrCodeCancel)
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, frames []byte) {
		server := newTestServer(Config{MaxConcurrentStreams: 4}, echoMessage, echoMessages)
		defer server.Stop()
		clientEnd, serverEnd := net.Pipe()
		server.AddConnection(t.Context(), serverEnd)
		go func() {
			_, _ = clientEnd.Write(append([]byte(http2.ClientPreface), frames...))
			serverEnd.Close()
		}()
		reader := http2.NewFramer(nil, clientEnd)
		reader.SetMaxReadFrameSize(grpcwire.MaxFrameBytes)
		reader.ReadMetaHeaders = hpack.NewDecoder(grpcwire.HeaderTableBytes, nil)
		for {
			if _, err := reader.ReadFrame(); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				return
			} else if err != nil {
				t.Fatalf("malformed output: %v", err)
			}
		}
	})
}

func FuzzParseTimeout(f *testing.F) {
	f.Add("99999999H")
	f.Add("15m")
	f.Fuzz(func(t *testing.T, text string) {
		timeout, isValid := ParseTimeout(text)
		if !isValid {
			return
		}
		unit := map[byte]string{'H': "h", 'M': "m", 'S': "s", 'm': "ms", 'u': "us", 'n': "ns"}[text[len(text)-1]]
		if expected, err := time.ParseDuration(text[:len(text)-1] + unit); err == nil && timeout != expected || err != nil && timeout < math.MaxInt64-time.Hour {
			t.Errorf("parsed %q as %v, expected %v (%v)", text, timeout, expected, err)
		}
	})
}

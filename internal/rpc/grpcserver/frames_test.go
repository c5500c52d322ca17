package grpcserver

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// requestEncoder compresses headers as grpc-go does.
type requestEncoder struct {
	block   bytes.Buffer
	encoder *hpack.Encoder
}

// encodeBlock returns the headers of a call of unaryPath, followed by pairs of names and values.
func (e *requestEncoder) encodeBlock(pairs ...string) []byte {
	e.block.Reset()
	if e.encoder == nil {
		e.encoder = hpack.NewEncoder(&e.block)
	}
	for pair := range slices.Chunk(append([]string{":method", "POST", ":path", unaryPath, "content-type", grpcwire.ContentType}, pairs...), 2) {
		_ = e.encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	return e.block.Bytes()
}

func writeFragments(c testhttp2.Client, block []byte, fragmentBytes int) {
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, PadLength: 3, Priority: http2.PriorityParam{Weight: 1}})
	for fragment := range slices.Chunk(block, fragmentBytes) {
		_ = c.WriteContinuation(1, false, fragment)
	}
	_ = c.WriteContinuation(1, true, nil)
}

func TestHeadersMaySpanFramesOfOneByte(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, func(call grpc.ServerStream) error {
		return call.SendMsg(new([]byte(GetMetadata(call.Context()).Get("token"))))
	}, nil))
	writeFragments(c, new(requestEncoder).encodeBlock("token", "secret"), 1)
	if data := testhttp2.ReadFrame[*http2.DataFrame](t, c).Data()[grpcwire.MessagePrefixBytes:]; string(data) != "secret" {
		t.Errorf("the handler saw the token %q", data)
	}
}

func TestEachCallHasItsOwnMetadata(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, func(call grpc.ServerStream) error {
		_ = call.RecvMsg(new([]byte))
		return call.SendMsg(new([]byte(GetMetadata(call.Context()).Get("token"))))
	}, nil))
	var encoder requestEncoder
	calls := [][]string{{"token", "a"}, {"token", "a"}, {"token", "b"}, {"other", ""}, {"token", "a"}}
	for i, pair := range calls {
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: encoder.encodeBlock(pair...), EndHeaders: true})
	}
	for i, pair := range calls {
		_ = c.WriteData(uint32(2*i+1), true, encodeMessage(0))
		if data := testhttp2.ReadFrame[*http2.DataFrame](t, c).Data()[grpcwire.MessagePrefixBytes:]; string(data) != pair[1] {
			t.Errorf("call %d has the token %q, expected %q", i, data, pair[1])
		}
	}
}

func TestOversizedHeaders(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, echoMessage, nil))
	writeFragments(c, new(requestEncoder).encodeBlock("token", strings.Repeat("~", grpcwire.MaxHeaderListBytes)), grpcwire.MaxFrameBytes)
	if fields := testhttp2.ReadFrame[*http2.MetaHeadersFrame](t, c).Fields; fields[2].Value != "8" {
		t.Errorf("trailers are %v, expected grpc-status 8", fields)
	}
	c = dialRaw(t, newTestServer(Config{}, echoMessage, nil))
	writeFragments(c, make([]byte, grpcwire.MaxHeaderBlockBytes+1), grpcwire.MaxFrameBytes)
	testhttp2.ReadFrame[*http2.GoAwayFrame](t, c)
}

func TestForbiddenFieldsResetTheStream(t *testing.T) {
	for _, pair := range [][]string{{"Token", "a"}, {"", "a"}, {"token", "a\n"}, {":authority", "late"}} {
		c := dialRaw(t, newTestServer(Config{}, echoMessage, nil))
		writeFragments(c, new(requestEncoder).encodeBlock(pair...), grpcwire.MaxFrameBytes)
		if code := testhttp2.ReadFrame[*http2.RSTStreamFrame](t, c).ErrCode; code != http2.ErrCodeProtocol {
			t.Errorf("field %q: stream was reset with %v, expected %v", pair, code, http2.ErrCodeProtocol)
		}
	}
}

func TestMalformedFramesEndTheConnection(t *testing.T) {
	for name, test := range map[string]struct {
		grpcwire.Frame
		expected http2.ErrCode
	}{
		"excess padding":       {grpcwire.Frame{Kind: http2.FrameData, Flags: http2.FlagDataPadded, StreamID: 1, Payload: []byte{1}}, http2.ErrCodeProtocol},
		"data without stream":  {grpcwire.Frame{Kind: http2.FrameData}, http2.ErrCodeProtocol},
		"stray continuation":   {grpcwire.Frame{Kind: http2.FrameContinuation, StreamID: 1}, http2.ErrCodeProtocol},
		"empty window update":  {grpcwire.Frame{Kind: http2.FrameWindowUpdate, Payload: make([]byte, 4)}, http2.ErrCodeProtocol},
		"short window update":  {grpcwire.Frame{Kind: http2.FrameWindowUpdate}, http2.ErrCodeFrameSize},
		"short ping":           {grpcwire.Frame{Kind: http2.FramePing}, http2.ErrCodeFrameSize},
		"short setting":        {grpcwire.Frame{Kind: http2.FrameSettings, Payload: []byte{1}}, http2.ErrCodeFrameSize},
		"unknown header index": {grpcwire.Frame{Kind: http2.FrameHeaders, Flags: http2.FlagHeadersEndHeaders, StreamID: 1, Payload: []byte{0xbe}}, http2.ErrCodeCompression},
	} {
		c := dialRaw(t, newTestServer(Config{}, echoMessage, nil))
		_ = c.WriteRawFrame(test.Kind, test.Flags, test.StreamID, test.Payload)
		if code := testhttp2.ReadFrame[*http2.GoAwayFrame](t, c).ErrCode; code != test.expected {
			t.Errorf("%s: GOAWAY has %v, expected %v", name, code, test.expected)
		}
	}
}

// nghttp2 requires the confirmation.
func TestReducedHeaderTableIsConfirmed(t *testing.T) {
	c := dialRaw(t, newTestServer(Config{}, nil, nil))
	c.ReadMetaHeaders = nil
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 100})
	testhttp2.WriteRequest(c.Framer, 1, "/unknown")
	if block := testhttp2.ReadFrame[*http2.HeadersFrame](t, c).HeaderBlockFragment(); block[0] != 0x20 {
		t.Errorf("header block %x does not start with the table size 0", block)
	}
}

// signalingTransport reports each write.
type signalingTransport chan struct{}

func (t signalingTransport) Write(data []byte) (int, error) {
	t <- struct{}{}
	return len(data), nil
}

func (signalingTransport) Close() error             { return nil }
func (signalingTransport) HasUndeliveredData() bool { return false }
func (signalingTransport) SetReading(bool)          {}

// The minimum is tested, because the race detector makes pools drop objects at random.
func TestUnaryCallAllocatesOnlyItsStream(t *testing.T) {
	response := mem.BufferSlice{mem.SliceBuffer("response")}
	server := newTestServer(Config{}, func(stream grpc.ServerStream) error {
		request, err := stream.(*Call).Receive()
		if err != nil {
			return err
		}
		request.Free()
		return stream.(*Call).Send(response)
	}, nil)
	defer server.Stop()
	writes := make(signalingTransport, 1)
	c := server.AddTransport(t.Context(), writes)
	c.Receive([]byte(http2.ClientPreface))
	<-writes
	var encoder requestEncoder
	var objectCounts []uint64
	for i := range 100 {
		var input bytes.Buffer
		framer, id := http2.NewFramer(&input, nil), uint32(2*i+1)
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, EndHeaders: true, BlockFragment: encoder.encodeBlock("grpc-timeout", strconv.Itoa(100+i)+"S", "token", "secret")})
		_ = framer.WriteData(id, true, encodeMessage(4096))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.Receive(input.Bytes())
		<-writes
		runtime.ReadMemStats(&after)
		objectCounts = append(objectCounts, after.Mallocs-before.Mallocs)
	}
	if count := slices.Min(objectCounts); count > 1 {
		t.Errorf("a call allocates %d objects, expected 1", count)
	}
}

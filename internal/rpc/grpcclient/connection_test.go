package grpcclient

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

var testHeader = Header{Method: "/test/Echo"}

type bytesCodec struct{}

func (bytesCodec) Name() string                      { return "proto" }
func (bytesCodec) Marshal(value any) ([]byte, error) { return value.([]byte), nil }

func (bytesCodec) Unmarshal(data []byte, value any) error {
	*value.(*[]byte) = slices.Clone(data)
	return nil
}

// connectToListener returns a connection that nobody has accepted yet.
func connectToListener(t *testing.T) (*Connection, net.Listener) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c, _ := Connect(t.Context(), conn, Config{Authority: "test"})
	t.Cleanup(func() { c.Close(net.ErrClosed); listener.Close() })
	return c, listener
}

// connectToEcho uses a server of grpc-go, which returns each request, and fails if the call has a token.
func connectToEcho(t *testing.T, maxStreams uint32) *Connection {
	c, listener := connectToListener(t)
	server := grpc.NewServer(grpc.ForceServerCodec(bytesCodec{}), grpc.MaxConcurrentStreams(maxStreams), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if tokens := metadata.ValueFromIncomingContext(stream.Context(), "token"); len(tokens) > 0 {
			return status.Errorf(codes.NotFound, "é %%41 %d", len(tokens[0]))
		}
		for request := []byte(nil); stream.RecvMsg(&request) == nil; {
			_ = stream.SendMsg(request)
		}
		return nil
	}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return c
}

func callAndWait(c *Connection, header Header, request []byte) (response []byte, err error) {
	changed := make(chan struct{}, 1)
	s := c.StartCall(header, request[:len(request)%50], request[len(request)%50:], changed)
	defer s.Close()
	for {
		switch event := s.Receive(); {
		case event.Err != nil:
			return response, event.Err
		case event.Message != nil:
			response = event.Message.Data
		case event.LargeBytes > 0:
			s.AcceptMessage(event.LargeBytes)
		default:
			<-changed
		}
	}
}

func TestConcurrentCallsOfAllSizesAreEchoedBesideCanceledAndUnreadOnes(t *testing.T) {
	c, data := connectToEcho(t, 4), make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	_, _ = callAndWait(c, testHeader, nil)
	unread := c.StartCall(testHeader, nil, data, nil)
	var callers sync.WaitGroup
	for offset := range 12 {
		callers.Go(func() {
			for _, length := range []int{0, grpcwire.MaxFrameBytes - 8, grpcwire.InitialWindowBytes - 8, StreamWindowBytes - 8, 1 << 20} {
				request := data[offset:][:length+offset]
				c.StartCall(testHeader, nil, request, nil).Close()
				if response, err := callAndWait(c, testHeader, request); !errors.Is(err, io.EOF) || !bytes.Equal(response, request) {
					t.Errorf("a request of %d bytes got %d bytes and %v", len(request), len(response), err)
				}
			}
		})
	}
	callers.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.streams) != 1 || unread.input.receivedBytes > StreamWindowBytes {
		t.Errorf("%d streams remain, and the unread one holds %d bytes", len(c.streams), unread.input.receivedBytes)
	}
}

func TestLongStreamKeepsItsOrderAndReturnsItsWindow(t *testing.T) {
	c, received, sent := connectToEcho(t, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	s := c.StartStream(testHeader, received, sent)
	newMessage := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, index*index*index%400000) }
	go func() {
		for index := range 200 {
			for s.Send(newMessage(index)); s.IsSending(); {
				<-sent
			}
		}
	}()
	for index := 0; index < 200; {
		switch event := s.Receive(); {
		case event.Message != nil && bytes.Equal(event.Message.Data, newMessage(index)):
			index++
		case event.LargeBytes > 0:
			s.AcceptMessage(event.LargeBytes)
		case event == Event{}:
			<-received
		default:
			t.Fatalf("message %d is wrong, or the stream ended with %v", index, event.Err)
		}
	}
	grownBytes := c.windowGrowthBytes
	s.Close()
	if grownBytes == 0 || c.windowGrowthBytes != 0 {
		t.Errorf("the window grew by %d bytes, of which %d remain", grownBytes, c.windowGrowthBytes)
	}
}

func TestLargeHeaderArrivesAndStatusIsDecoded(t *testing.T) {
	header := testHeader
	header.Metadata[0] = hpack.HeaderField{Name: "token", Value: strings.Repeat("a", 40000)}
	if _, err := callAndWait(connectToEcho(t, 1), header, make([]byte, 1<<20)); !errors.Is(err, status.Error(codes.NotFound, "é %41 40000")) {
		t.Errorf("the call ended with %v", err)
	}
}

func TestServerThatDoesNotReadBlocksNoCallerAndGetsBoundedOutput(t *testing.T) {
	c, _ := connectToListener(t)
	header := testHeader
	header.Metadata[0] = hpack.HeaderField{Name: "token", Value: strings.Repeat("a", 10000)}
	for range 5000 {
		c.StartCall(header, nil, nil, nil).Close()
	}
	last := c.StartCall(header, nil, nil, nil)
	c.Close(net.ErrClosed)
	c.mutex.Lock()
	outputBytes := c.output.GetLength()
	c.mutex.Unlock()
	if err := last.Receive().Err; !errors.Is(err, ErrUnsent) || outputBytes > grpcwire.MaxOutputBytes {
		t.Errorf("the last call ended with %v after %d bytes of output", err, outputBytes)
	}
}

type discardingConn struct{ net.Conn }

func (discardingConn) Write(data []byte) (int, error) { return len(data), nil }

// receiveFrames returns the error of a call on stream 1 whose connection ends after input.
func receiveFrames(t *testing.T, input []byte) error {
	conn, _ := net.Pipe()
	c, _ := Connect(t.Context(), discardingConn{conn}, Config{})
	s := c.StartCall(testHeader, nil, make([]byte, 2*grpcwire.InitialWindowBytes), nil)
	defer s.Close()
	for part := range slices.Chunk(input, 7) {
		if c.receive(part) != nil {
			break
		}
	}
	for c.Close(status.Error(codes.ResourceExhausted, "cause")); ; {
		if err := s.Receive().Err; err != nil {
			return err
		}
	}
}

type ending struct {
	addFrames func(*grpcwire.Output)
	expected  error
}

func (e ending) encode() []byte {
	var output grpcwire.Output
	output.AddSettings([]http2.Setting{{ID: http2.SettingInitialWindowSize, Val: 1}})
	e.addFrames(&output)
	return *output.TakeBuffer()
}

var endings = map[string]ending{
	"closed":        {func(*grpcwire.Output) {}, ErrLost},
	"refused":       {func(o *grpcwire.Output) { o.AddReset(1, http2.ErrCodeRefusedStream) }, ErrUnsent},
	"reset":         {func(o *grpcwire.Output) { o.AddReset(1, http2.ErrCodeEnhanceYourCalm) }, ErrLost},
	"before GOAWAY": {func(o *grpcwire.Output) { o.AddGoAway(1, http2.ErrCodeNo, "") }, ErrLost},
	"after GOAWAY":  {func(o *grpcwire.Output) { o.AddGoAway(0, http2.ErrCodeNo, "") }, ErrUnsent},
	"HTTP error":    {func(o *grpcwire.Output) { o.AddHeaders(1, 0, []hpack.HeaderField{{Name: ":status", Value: "404"}}) }, ErrLost},
	"refused late": {func(o *grpcwire.Output) {
		o.AddHeaders(1, 0, nil)
		o.AddReset(1, http2.ErrCodeRefusedStream)
	}, ErrLost},
	"truncated": {func(o *grpcwire.Output) {
		o.AddFrame(http2.FrameData, 0, 1, []byte{0, 0, 0, 0, 2, 1})
		o.AddHeaders(1, http2.FlagHeadersEndStream, []hpack.HeaderField{{Name: "grpc-status", Value: "0"}})
	}, ErrLost},
}

func TestErrorOfTheTransportIsNoStatus(t *testing.T) {
	for name, test := range endings {
		err := receiveFrames(t, test.encode())
		if _, hasStatus := status.FromError(err); hasStatus || !errors.Is(err, test.expected) {
			t.Errorf("%s: the call ended with %v, expected %v", name, err, test.expected)
		}
	}
}

func FuzzFrames(f *testing.F) {
	for _, test := range endings {
		f.Add(test.encode())
	}
	f.Fuzz(func(t *testing.T, input []byte) { _ = receiveFrames(t, input) })
}

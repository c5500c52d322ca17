package frontend

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

const (
	echoPath = "/test/Echo"
	// largePath responds with largeResponse, which exceeds the kernel's buffers.
	largePath = "/test/Large"
)

var largeResponse = generateBytes(16 << 20)

func generateBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(byteCount)}).Read(data)
	return data
}

type echoFixture struct {
	*Frontend
	address   string
	clientTLS *tls.Config
}

// startEchoFrontend serves mutual TLS with version, or no TLS if version is 0.
func startEchoFrontend(t *testing.T, version uint16) echoFixture {
	f := echoFixture{Frontend: newTestFrontend(t, 100)}
	f.config.GRPCServer = grpcserver.New(grpcserver.Config{Buffers: mem.DefaultBufferPool(), MaxMessageBytes: 1 << 20})
	f.config.GRPCServer.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{
		{StreamName: "Echo", Handler: func(_ any, stream grpc.ServerStream) error {
			request, err := stream.(*grpcserver.Call).Receive()
			if err != nil {
				return err
			}
			return stream.(*grpcserver.Call).Send(mem.BufferSlice{request})
		}},
		{StreamName: "Large", Handler: func(_ any, stream grpc.ServerStream) error {
			return stream.(*grpcserver.Call).Send(mem.BufferSlice{mem.SliceBuffer(largeResponse)})
		}},
	}}, nil)
	authority, scheme := testcert.NewAuthority(t), "http"
	if version != 0 {
		f.clientTLS, scheme = authority.NewClientConfig(authority.Issue(t, "agent")), "https"
		f.clientTLS.MinVersion, f.clientTLS.MaxVersion, f.clientTLS.NextProtos = version, version, []string{protocolHTTP2}
	}
	serverTLS := authority.NewClientConfig(authority.Issue(t, "member", "127.0.0.1"))
	serverTLS.ClientAuth, serverTLS.ClientCAs = tls.RequireAndVerifyClientCert, serverTLS.RootCAs
	if err := f.Listen([]url.URL{{Scheme: scheme, Host: "127.0.0.1:0"}}, PortShared, serverTLS); err != nil {
		t.Fatal(err)
	}
	f.address = f.listeners[0].getSocket().Addr().String()
	return f
}

func (f echoFixture) dialTLS(t *testing.T) *tls.Conn {
	conn, err := tls.Dial("tcp", f.address, f.clientTLS)
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

func checkEcho(t *testing.T, client testhttp2.Client, streamID uint32) {
	t.Helper()
	message := testhttp2.AddMessagePrefix(generateBytes(100))
	testhttp2.WriteRequest(client.Framer, streamID, echoPath)
	_ = client.WriteData(streamID, true, message)
	if data := testhttp2.ReadFrame[*http2.DataFrame](t, client).Data(); !bytes.Equal(data, message) {
		t.Fatalf("response is %x, expected %x", data, message)
	}
}

// checkNewConnections makes a call on each of several new connections.
func (f echoFixture) checkNewConnections(t *testing.T) {
	for range maxReaders {
		checkEcho(t, testhttp2.NewClient(t, f.dialTLS(t)), 1)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	if err := wait.Until(t.Context(), 30*time.Second, description, condition); err != nil {
		t.Fatal(err)
	}
}

// blockWriter requests largeResponse as stream 1 of the only connection, and waits until the kernel rejects more.
func (f echoFixture) blockWriter(t *testing.T, client testhttp2.Client) *Connection {
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	_, _ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32}), client.WriteWindowUpdate(0, 1<<30)
	testhttp2.WriteRequest(client.Framer, 1, largePath)
	conn, previousBytes := f.ListConnections()[0], int64(0)
	waitUntil(t, "the write blocks", func() bool {
		writtenBytes := conn.GetWrittenBytes()
		isBlocked := conn.polled.getInterest()&writable != 0 && writtenBytes == previousBytes
		previousBytes = writtenBytes
		return isBlocked
	})
	return conn
}

func checkLargeResponse(t *testing.T, client testhttp2.Client) {
	expected := testhttp2.AddMessagePrefix(largeResponse)
	for len(expected) > 0 {
		var hasPrefix bool
		expected, hasPrefix = bytes.CutPrefix(expected, testhttp2.ReadFrame[*http2.DataFrame](t, client).Data())
		if !hasPrefix {
			t.Fatalf("the response differs %d bytes before its end", len(expected))
		}
	}
}

// fragmentingConn splits its writes, so that reads end inside of records and frames.
type fragmentingConn struct{ net.Conn }

func (c fragmentingConn) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; time.Sleep(50 * time.Microsecond) {
		length, err := c.Conn.Write(rest[:min(len(rest), 1+rand.N([]int{8, 20_000}[rand.N(2)]))])
		rest = rest[length:]
		if err != nil {
			return len(data) - len(rest), err
		}
	}
	return len(data), nil
}

// Several connections share each reader's buffers, which are poisoned after every read.
func TestFragmentedInputOfManyConnections(t *testing.T) {
	for name, test := range map[string]struct{ version, suite uint16 }{
		"no TLS":      {},
		"TLS 1.2 GCM": {tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256},
		"TLS 1.2 CBC": {tls.VersionTLS12, tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA},
		"TLS 1.3":     {version: tls.VersionTLS13},
	} {
		t.Run(name, func(t *testing.T) {
			f, transportCredentials := startEchoFrontend(t, test.version), insecure.NewCredentials()
			if test.suite != 0 {
				f.clientTLS.CipherSuites = []uint16{test.suite}
			}
			if test.version != 0 {
				transportCredentials = credentials.NewTLS(f.clientTLS)
			}
			var clients sync.WaitGroup
			for range 2 * maxReaders {
				clients.Go(func() { checkFragmentedCalls(t, f.address, transportCredentials) })
			}
			clients.Wait()
			waitUntil(t, "the connections are removed", func() bool { return f.CountConnections() == 0 })
		})
	}
}

func checkFragmentedCalls(t *testing.T, address string, transportCredentials credentials.TransportCredentials) {
	client, err := grpc.NewClient(address, grpc.WithTransportCredentials(transportCredentials), grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", address)
		return fragmentingConn{conn}, err
	}))
	if err != nil {
		t.Error(err)
		return
	}
	defer client.Close()
	for _, byteCount := range []int{0, 100, 4000, 200_000, 16_000} {
		request, response := wrapperspb.Bytes(generateBytes(byteCount+rand.N(1000))), new(wrapperspb.BytesValue)
		if err := client.Invoke(t.Context(), echoPath, request, response); err != nil || !bytes.Equal(request.Value, response.Value) {
			t.Errorf("the echo of %d bytes has %d bytes or differs, error = %v", len(request.Value), len(response.Value), err)
		}
	}
}

func TestClientThatDoesNotReadIsPausedAndDelaysNoOther(t *testing.T) {
	f := startEchoFrontend(t, tls.VersionTLS13)
	client := testhttp2.NewClient(t, f.dialTLS(t))
	conn := f.blockWriter(t, client)
	var input bytes.Buffer
	framer, lastPing := http2.NewFramer(&input, nil), [8]byte{1}
	for input.Len() < maxBufferedBytes {
		_ = framer.WritePing(false, [8]byte{})
	}
	_ = framer.WritePing(false, lastPing)
	go func() { _, _ = client.Conn.Write(input.Bytes()) }()
	waitUntil(t, "the input is paused", func() bool { return conn.polled.getInterest()&readable == 0 })
	f.checkNewConnections(t)
	for isLast := false; !isLast; {
		isLast = testhttp2.ReadFrame[*http2.PingFrame](t, client).Data == lastPing
	}
}

// The alert of crypto/tls needs the lock of its writer.
func TestInvalidRecordBehindABlockedWriteClosesTheConnection(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		f := startEchoFrontend(t, version)
		secured := f.dialTLS(t)
		conn := f.blockWriter(t, testhttp2.NewClient(t, secured))
		_, _ = secured.NetConn().Write(append([]byte{recordTypeApplicationData, 3, 3, 0, 32}, generateBytes(32)...))
		waitUntil(t, "the connection is closed", conn.IsClosed)
		f.checkNewConnections(t)
	}
}

func TestResetEndsABlockedWrite(t *testing.T) {
	f := startEchoFrontend(t, tls.VersionTLS13)
	client := testhttp2.NewClient(t, f.dialTLS(t))
	f.blockWriter(t, client).Reset()
	if _, err := io.Copy(io.Discard, client.Conn); !errors.Is(err, syscall.ECONNRESET) || f.CountConnections() != 0 {
		t.Errorf("the client read %v and %d connections remain, expected a reset and none", err, f.CountConnections())
	}
}

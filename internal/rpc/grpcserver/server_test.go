package grpcserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	testMaxMessageBytes = 3 << 20
	testTimeout         = 30 * time.Second
	unaryPath           = "/test/Unary"
	streamPath          = "/test/Stream"
)

var bidirectional = &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}

// bytesCodec encodes a *[]byte, as two buffers.
type bytesCodec struct{}

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Marshal(value any) (mem.BufferSlice, error) {
	data := *value.(*[]byte)
	return mem.BufferSlice{mem.SliceBuffer(data[:len(data)/3]), mem.SliceBuffer(data[len(data)/3:])}, nil
}

func (bytesCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

func echoMessage(call grpc.ServerStream) error {
	var message []byte
	if err := call.RecvMsg(&message); err != nil {
		return err
	}
	return call.SendMsg(&message)
}

func echoMessages(call grpc.ServerStream) error {
	for {
		if err := echoMessage(call); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func newTestServer(config Config, handleUnary, handleStream func(grpc.ServerStream) error) *Server {
	config.Codec, config.Buffers, config.MaxMessageBytes = bytesCodec{}, mem.DefaultBufferPool(), testMaxMessageBytes
	server := New(config)
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{
		{StreamName: "Unary", Handler: func(_ any, call grpc.ServerStream) error { return handleUnary(call) }},
		{StreamName: "Stream", ClientStreams: true, ServerStreams: true, Handler: func(_ any, call grpc.ServerStream) error { return handleStream(call) }},
	}}, nil)
	return server
}

// startListener returns the address at which server serves.
func startListener(t *testing.T, server *Server) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

func dialServer(t *testing.T, server *Server, options ...grpc.DialOption) (context.Context, *grpc.ClientConn) {
	return dialAddress(t, startListener(t, server), options...)
}

func dialAddress(t *testing.T, address string, options ...grpc.DialOption) (context.Context, *grpc.ClientConn) {
	client, err := grpc.NewClient(address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bytesCodec{}), grpc.MaxCallRecvMsgSize(1<<30)))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx, client
}

func generateMessage(random *rand.Rand) []byte {
	message := make([]byte, random.IntN([]int{1, 100, 40_000, 40_000, testMaxMessageBytes / 2}[random.IntN(5)]))
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(message)
	return message
}

// Calls of all sizes share a connection with calls that are canceled midway.
func TestConcurrentCallsReceiveTheirOwnMessages(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		for name, options := range map[string][]grpc.DialOption{
			"dynamic windows":  nil,
			"smallest windows": {grpc.WithStaticStreamWindowSize(64 << 10), grpc.WithStaticConnWindowSize(64 << 10)},
			"gzip":             {grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name))},
		} {
			t.Run(name, func(t *testing.T) {
				ctx, client := dialAddress(t, start(t, newTestServer(Config{MaxConcurrentStreams: 12}, echoMessage, echoMessages)), options...)
				var callers sync.WaitGroup
				for seed := range uint64(18) {
					callers.Go(func() {
						random := rand.New(rand.NewPCG(seed, 0))
						check := []func(context.Context, *grpc.ClientConn, *rand.Rand) error{checkUnaryEcho, checkStreamEcho, abandonCall}[seed%3]
						for range 4 {
							if err := check(ctx, client, random); err != nil {
								t.Errorf("seed %d: %v", seed, err)
							}
						}
					})
				}
				callers.Wait()
			})
		}
	})
}

func checkUnaryEcho(ctx context.Context, client *grpc.ClientConn, random *rand.Rand) error {
	request, response := generateMessage(random), []byte{}
	if err := client.Invoke(ctx, unaryPath, &request, &response); err != nil || bytes.Equal(request, response) {
		return err
	}
	return errors.New("the response differs from the request")
}

func checkStreamEcho(ctx context.Context, client *grpc.ClientConn, random *rand.Rand) error {
	call, err := client.NewStream(ctx, bidirectional, streamPath)
	if err != nil {
		return err
	}
	requests := [][]byte{generateMessage(random), generateMessage(random), generateMessage(random), generateMessage(random)}
	go func() {
		// RecvMsg reports the failures of both.
		for _, request := range requests {
			_ = call.SendMsg(&request)
		}
		_ = call.CloseSend()
	}()
	var response []byte
	for _, request := range requests {
		if err := call.RecvMsg(&response); err != nil {
			return err
		} else if !bytes.Equal(request, response) {
			return errors.New("a response differs from its request")
		}
	}
	if err := call.RecvMsg(&response); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("the stream did not end"), err)
	}
	return nil
}

func abandonCall(ctx context.Context, client *grpc.ClientConn, random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(20_000))*time.Microsecond)
	defer cancel()
	if err := checkStreamEcho(ctx, client, random); status.Code(err) == codes.Unknown {
		return err
	}
	return nil
}

func TestErrorsReachTheClient(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		const text = "etcdserver: 100% \"quoted\"\n, schön+"
		rejection := status.Error(codes.ResourceExhausted, "refused")
		var isRejecting atomic.Bool
		ctx, client := dialAddress(t, start(t, newTestServer(Config{Admit: func(context.Context, string, Metadata) error {
			if isRejecting.Load() {
				return rejection
			}
			return nil
		}}, func(call grpc.ServerStream) error {
			var message []byte
			if err := call.RecvMsg(&message); err != nil {
				return err
			}
			return status.Error(codes.NotFound, string(message))
		}, nil)))
		for _, test := range []struct {
			path, request string
			options       []grpc.CallOption
			code          codes.Code
			message       string
		}{
			{unaryPath, text, nil, codes.NotFound, text},
			{unaryPath, strings.Repeat("\n", 1<<20), nil, codes.NotFound, strings.Repeat("\n", maxStatusMessageBytes)},
			{"/test/Missing", "", nil, codes.Unimplemented, "unknown method /test/Missing"},
			{unaryPath, strings.Repeat("x", testMaxMessageBytes+1), nil, codes.ResourceExhausted, "grpc: received message larger than max (3145729 vs. 3145728)"},
			{
				unaryPath, strings.Repeat("x", testMaxMessageBytes+1), []grpc.CallOption{grpc.UseCompressor(gzip.Name)},
				codes.ResourceExhausted, "grpc: received message after decompression larger than max 3145728",
			},
			{unaryPath, strings.Repeat("x", 2<<20), nil, codes.ResourceExhausted, "refused"},
		} {
			isRejecting.Store(test.message == "refused")
			actual := status.Convert(client.Invoke(ctx, test.path, new([]byte(test.request)), new([]byte), test.options...))
			if actual.Code() != test.code || actual.Message() != test.message {
				t.Errorf("status is %v %.100q, expected %v %.100q", actual.Code(), actual.Message(), test.code, test.message)
			}
		}
	})
}

func TestHandlerSeesMetadataDeadlineAndCancellation(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, start func(*testing.T, *Server) string) {
		contexts := make(chan context.Context)
		ctx, client := dialAddress(t, start(t, newTestServer(Config{}, nil, func(call grpc.ServerStream) error {
			contexts <- call.Context()
			return echoMessages(call)
		})))
		callCtx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(ctx, "token", "a", "token", "b", "name-bin", "\x00\xff"))
		defer cancel()
		if _, err := client.NewStream(callCtx, bidirectional, streamPath); err != nil {
			t.Fatal(err)
		}
		handlerCtx := <-contexts
		if received := GetMetadata(handlerCtx); received.Get("token")+received.Get("name-bin") != "a\x00\xff" {
			t.Errorf("metadata is %q", received)
		}
		if deadline, _ := handlerCtx.Deadline(); time.Until(deadline) <= 0 || time.Until(deadline) > testTimeout {
			t.Errorf("deadline is %v, expected one within %v", deadline, testTimeout)
		}
		cancel()
		<-handlerCtx.Done()
		if !errors.Is(handlerCtx.Err(), context.Canceled) {
			t.Errorf("context ended with %v, expected a cancellation", handlerCtx.Err())
		}
	})
}

func TestUnreadStreamBlocksOnlyItsHandler(t *testing.T) {
	const windowBytes, messageBytes = 128 << 10, 1000
	var sentCount atomic.Int64
	windowFull := make(chan struct{})
	ctx, client := dialServer(t, newTestServer(Config{}, echoMessage, func(call grpc.ServerStream) error {
		for call.SendMsg(new(make([]byte, messageBytes-grpcwire.MessagePrefixBytes))) == nil {
			if sentCount.Add(1) == windowBytes/messageBytes {
				close(windowFull)
			}
		}
		return nil
	}), grpc.WithStaticStreamWindowSize(windowBytes))
	if _, err := client.NewStream(ctx, bidirectional, streamPath); err != nil {
		t.Fatal(err)
	}
	<-windowFull
	for seed := range uint64(20) {
		if err := checkUnaryEcho(ctx, client, rand.New(rand.NewPCG(seed, 0))); err != nil {
			t.Fatal(err)
		}
	}
	if count := sentCount.Load(); count != windowBytes/messageBytes {
		t.Errorf("%d messages were sent, expected %d", count, windowBytes/messageBytes)
	}
}

func TestGracefulStopFinishesCallsAndRejectsNewOnes(t *testing.T) {
	server := newTestServer(Config{}, echoMessage, echoMessages)
	ctx, client := dialServer(t, server)
	call, err := client.NewStream(ctx, bidirectional, streamPath)
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan struct{})
	go func() {
		server.GracefulStop()
		close(stopped)
	}()
	random := rand.New(rand.NewPCG(1, 0))
	for err == nil {
		err = checkUnaryEcho(ctx, client, random)
	}
	if status.Code(err) != codes.Unavailable {
		t.Errorf("a new call failed with %v, expected Unavailable", err)
	}
	response := []byte{}
	if err := errors.Join(call.SendMsg(new([]byte("last"))), call.CloseSend(), call.RecvMsg(&response)); err != nil || string(response) != "last" {
		t.Errorf("the open stream received %q with error %v", response, err)
	}
	if err := call.RecvMsg(&response); !errors.Is(err, io.EOF) {
		t.Errorf("the open stream ended with %v", err)
	}
	<-stopped
}

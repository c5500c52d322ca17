package frontend

import (
	"bytes"
	"context"
	"log/slog"
	"net/url"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// openWrite returns a Frontend with one connection, on which the call with writeCtx is open.
func openWrite(t *testing.T) (f *Frontend, client testhttp2.Client, writeCtx context.Context) {
	f, client, call := openCall(t)
	return f, client, call.Context()
}

func openCall(t *testing.T) (f *Frontend, client testhttp2.Client, call *grpcserver.Call) {
	calls := make(chan *grpcserver.Call, 1)
	server := grpcserver.New(grpcserver.Config{Buffers: mem.DefaultBufferPool(), IsRepeatable: func(string) bool { return false }, OrdersCancellations: true})
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Streams: []grpc.StreamDesc{{StreamName: "Write", Handler: func(_ any, stream grpc.ServerStream) error {
		calls <- stream.(*grpcserver.Call)
		<-stream.Context().Done()
		return nil
	}}}}, nil)
	f = New(Config{
		Logger: slog.New(slog.DiscardHandler), Descriptors: admission.Descriptors{Clients: admission.NewBudget(10)}, IsCongested: func() bool { return false },
		GRPCServer: server, OrdersCancellations: true, NewContext: func(*Connection) context.Context { return context.Background() },
	})
	t.Cleanup(f.Close)
	if err := f.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortShared, nil); err != nil {
		t.Fatal(err)
	}
	client = testhttp2.Dial(t, f.listeners[0].getSocket().Addr().String())
	testhttp2.WriteRequest(client.Framer, 1, "/test/Write")
	return f, client, <-calls
}

func TestBarrierCoversACancellationInAnUnreadSocket(t *testing.T) {
	for name, cancel := range map[string]func(testhttp2.Client){
		"reset": func(c testhttp2.Client) { _ = c.WriteRSTStream(1, http2.ErrCodeCancel) },
		"close": func(c testhttp2.Client) { c.Conn.Close() },
	} {
		f, client, writeCtx := openWrite(t)
		conn := f.ListConnections()[0]
		conn.polled.setSuspended(true)
		// One read does not reach the cancellation.
		for range recordBufferBytes/1000 + 1 {
			_ = client.WriteRawFrame(0xff, 0, 0, make([]byte, 1000))
		}
		cancel(client)
		for countUnacknowledgedBytes(getRawSocket(t, client)) > 0 && wait.Sleep(t.Context(), time.Millisecond) == nil {
		}
		for name == "close" && !conn.IsClosedByClient() && wait.Sleep(t.Context(), time.Millisecond) == nil {
		}
		time.AfterFunc(20*time.Millisecond, func() { conn.polled.setSuspended(false) })
		if err := f.WaitForCancellations(t.Context(), time.Now()); err != nil || writeCtx.Err() == nil {
			t.Errorf("%s: WaitForCancellations returned %v before the write's context had ended", name, err)
		}
	}
}

func TestWritesThatWereOpenBeforeAScanShareIt(t *testing.T) {
	f, _, _ := openWrite(t)
	getScan := func(openTime time.Time) *inputScan {
		if err := f.WaitForCancellations(t.Context(), openTime); err != nil {
			t.Fatal(err)
		}
		return f.poller.barrier.latestScan.Load()
	}
	openTime := time.Now().Add(-time.Millisecond)
	first := getScan(openTime)
	if getScan(openTime) != first {
		t.Error("a write that was open before the last scan caused another")
	}
	if getScan(time.Now()) == first {
		t.Error("a later write used an earlier scan")
	}
}

func TestBarrierCancelsNoAwaitedWrite(t *testing.T) {
	f, client, writeCtx := openWrite(t)
	for range 100 {
		_ = client.WriteRawFrame(0xff, 0, 0, make([]byte, 1000))
		if err := f.WaitForCancellations(t.Context(), time.Now()); err != nil || writeCtx.Err() != nil {
			t.Fatalf("WaitForCancellations returned %v, and the write ended with %v", err, writeCtx.Err())
		}
	}
}

func TestClientThatReadsNothingBlocksNoBarrier(t *testing.T) {
	f, client, writeCtx := openWrite(t)
	var pings bytes.Buffer
	for framer := http2.NewFramer(&pings, nil); pings.Len() < 1<<20; {
		_ = framer.WritePing(false, [8]byte{1})
	}
	go func() {
		for err := error(nil); err == nil; _, err = client.Conn.Write(pings.Bytes()) {
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for writeCtx.Err() == nil {
		if err := f.WaitForCancellations(ctx, time.Now()); err != nil || ctx.Err() != nil {
			t.Fatalf("the write is still open, and WaitForCancellations returned %v", err)
		}
	}
}

func getRawSocket(t *testing.T, client testhttp2.Client) descriptorOwner {
	raw, err := client.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	return raw
}

package api

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/url"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"steadykv/internal/grpcserver"
)

// dialHTTP2 sends the client preface to address.
func dialHTTP2(t *testing.T, address net.Addr) *http2.Framer {
	t.Helper()
	conn, err := net.Dial("tcp", address.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	if err := framer.WriteSettings(); err != nil {
		t.Fatal(err)
	}
	return framer
}

// readFrame skips frames until it finds one of type T.
func readFrame[T http2.Frame](t *testing.T, framer *http2.Framer) T {
	t.Helper()
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		if found, ok := frame.(T); ok {
			return found
		}
	}
}

func startFrontend(t *testing.T, holdDuration time.Duration) (*frontend, net.Addr) {
	f := newFrontend(slog.New(slog.DiscardHandler), newFixedGuard(false), func() *grpcserver.Server { return grpcserver.New(grpcserver.Config{}) })
	f.holdDuration = holdDuration
	f.resume()
	t.Cleanup(f.close)
	if err := f.listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, portShared, nil); err != nil {
		t.Fatal(err)
	}
	return f, f.listeners[0].Addr()
}

func TestDrainTracksTheGoAway(t *testing.T) {
	f, address := startFrontend(t, time.Hour)
	client := dialHTTP2(t, address)
	readFrame[*http2.SettingsFrame](t, client)
	conn := f.listGenerations()[0].listConnections()[0]
	if _, hasTCPInfo := readLinkSample(conn.socket.raw); hasTCPInfo && conn.hasReceivedGoAway() {
		t.Error("hasReceivedGoAway is true before the drain")
	}
	f.startDrain()
	if data := readFrame[*http2.GoAwayFrame](t, client).DebugData(); string(data) != grpcserver.DrainReason {
		t.Errorf("GOAWAY has the debug data %q, expected %q", data, grpcserver.DrainReason)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	for !conn.hasReceivedGoAway() {
		select {
		case <-ctx.Done():
			t.Fatal("hasReceivedGoAway is false after the client has read it")
		case <-time.After(time.Millisecond):
		}
	}

	held := dialHTTP2(t, address)
	f.resume()
	if err := held.WritePing(false, [8]byte{1}); err != nil {
		t.Fatal(err)
	}
	readFrame[*http2.PingFrame](t, held)
}

func TestHeldConnectionIsRefusedWithoutAcceptingCalls(t *testing.T) {
	f, address := startFrontend(t, time.Millisecond)
	f.startDrain()
	client := dialHTTP2(t, address)
	readFrame[*http2.SettingsFrame](t, client)
	if frame := readFrame[*http2.GoAwayFrame](t, client); frame.LastStreamID != 0 || frame.ErrCode != http2.ErrCodeNo {
		t.Errorf("GOAWAY has the last stream %d and the code %v", frame.LastStreamID, frame.ErrCode)
	}
}

package frontend

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/url"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"steadykv/internal/admission"
	"steadykv/internal/grpcserver"
	"steadykv/internal/testhttp2"
)

func startFrontend(t *testing.T, holdDuration time.Duration) (*Frontend, string) {
	f := newTestFrontend(t, 100)
	f.holdDuration = holdDuration
	if err := f.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortShared, nil); err != nil {
		t.Fatal(err)
	}
	return f, f.listeners[0].Addr().String()
}

func newTestFrontend(t *testing.T, descriptorCount int) *Frontend {
	f := New(Config{
		Logger: slog.New(slog.DiscardHandler), IsCongested: newFixedCongestion(false), GRPCServer: grpcserver.New(grpcserver.Config{}),
		Descriptors: admission.Descriptors{Clients: admission.NewBudget(descriptorCount)},
		NewContext:  func(*Connection) context.Context { return context.Background() },
	})
	t.Cleanup(f.Close)
	return f
}

func TestDrainTracksTheGoAway(t *testing.T) {
	f, address := startFrontend(t, time.Hour)
	client := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	conn := f.ListConnections()[0]
	if _, hasTCPInfo := readLinkSample(conn.socket.raw); hasTCPInfo && conn.HasReceivedGoAway() {
		t.Error("HasReceivedGoAway is true before the drain")
	}
	f.Hold()
	conn.Drain()
	if data := testhttp2.ReadFrame[*http2.GoAwayFrame](t, client).DebugData(); string(data) != "graceful_stop" {
		t.Errorf("GOAWAY has the debug data %q, expected %q", data, "graceful_stop")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	for !conn.HasReceivedGoAway() {
		select {
		case <-ctx.Done():
			t.Fatal("HasReceivedGoAway is false after the client has read it")
		case <-time.After(time.Millisecond):
		}
	}

	held := testhttp2.Dial(t, address)
	f.Resume()
	if err := held.WritePing(false, [8]byte{1}); err != nil {
		t.Fatal(err)
	}
	testhttp2.ReadFrame[*http2.PingFrame](t, held)
}

func TestHeldConnectionIsRefusedWithoutAcceptingCalls(t *testing.T) {
	f, address := startFrontend(t, time.Millisecond)
	f.Hold()
	client := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	if frame := testhttp2.ReadFrame[*http2.GoAwayFrame](t, client); frame.LastStreamID != 0 || frame.ErrCode != http2.ErrCodeNo {
		t.Errorf("GOAWAY has the last stream %d and the code %v", frame.LastStreamID, frame.ErrCode)
	}
}

func FuzzReadPreface(f *testing.F) {
	f.Add([]byte("GET /livez HTTP/1.1\r\n\r\n"))
	f.Add([]byte(http2.ClientPreface + "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x00\x01\x00\x00rest"))
	f.Add([]byte(http2.ClientPreface + "\xff\xff\xff\x04\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		prefix, _, err := readPreface(reader)
		if rest, _ := io.ReadAll(reader); err == nil && !bytes.Equal(append(prefix, rest...), input) {
			t.Errorf("prefix %q and rest %q do not form the input %q", prefix, rest, input)
		}
	})
}

package api

import (
	"context"
	"log/slog"
	"net/url"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"steadykv/internal/admission"
	"steadykv/internal/grpcserver"
	"steadykv/internal/testhttp2"
)

func startFrontend(t *testing.T, holdDuration time.Duration) (*frontend, string) {
	f := newFrontend(slog.New(slog.DiscardHandler), newFixedGuard(false), admission.Descriptors{Clients: admission.NewBudget(100)},
		func() *grpcserver.Server { return grpcserver.New(grpcserver.Config{}) })
	f.holdDuration = holdDuration
	f.resume()
	t.Cleanup(f.close)
	if err := f.listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, portShared, nil); err != nil {
		t.Fatal(err)
	}
	return f, f.listeners[0].Addr().String()
}

func TestDrainTracksTheGoAway(t *testing.T) {
	f, address := startFrontend(t, time.Hour)
	client := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	conn := f.listGenerations()[0].listConnections()[0]
	if _, hasTCPInfo := readLinkSample(conn.socket.raw); hasTCPInfo && conn.hasReceivedGoAway() {
		t.Error("hasReceivedGoAway is true before the drain")
	}
	f.startDrain()
	if data := testhttp2.ReadFrame[*http2.GoAwayFrame](t, client).DebugData(); string(data) != grpcserver.DrainReason {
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

	held := testhttp2.Dial(t, address)
	f.resume()
	if err := held.WritePing(false, [8]byte{1}); err != nil {
		t.Fatal(err)
	}
	testhttp2.ReadFrame[*http2.PingFrame](t, held)
}

func TestHeldConnectionIsRefusedWithoutAcceptingCalls(t *testing.T) {
	f, address := startFrontend(t, time.Millisecond)
	f.startDrain()
	client := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, client)
	if frame := testhttp2.ReadFrame[*http2.GoAwayFrame](t, client); frame.LastStreamID != 0 || frame.ErrCode != http2.ErrCodeNo {
		t.Errorf("GOAWAY has the last stream %d and the code %v", frame.LastStreamID, frame.ErrCode)
	}
}

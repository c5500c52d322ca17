package frontend

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/url"
	"testing"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func startFrontend(t *testing.T) (*Frontend, string) {
	f := newTestFrontend(t, 100)
	if err := f.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortShared, nil); err != nil {
		t.Fatal(err)
	}
	return f, f.listeners[0].getSocket().Addr().String()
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

package frontend

import (
	"net"
	"net/url"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// With a budget of one, a single leak would block every later connection.
func TestEveryClosedConnectionReturnsItsDescriptor(t *testing.T) {
	f := newTestFrontend(t, 1)
	if err := f.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortGRPC, nil); err != nil {
		t.Fatal(err)
	}
	address := f.listeners[0].getSocket().Addr().String()
	for _, sent := range []string{"", "GET / HTTP/1.1\r\n", "PRI and no more of the preface", http2.ClientPreface} {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Write([]byte(sent)); err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	testhttp2.ReadFrame[*http2.SettingsFrame](t, testhttp2.Dial(t, address))
}

func TestSilentConnectionGivesItsDescriptorToANewOneAndAGRPCConnectionDoesNot(t *testing.T) {
	f := newTestFrontend(t, 2)
	if err := f.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortShared, nil); err != nil {
		t.Fatal(err)
	}
	address := f.listeners[0].getSocket().Addr().String()
	oldest := testhttp2.Dial(t, address)
	testhttp2.ReadFrame[*http2.SettingsFrame](t, oldest)
	silent, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	latest := testhttp2.Dial(t, address)
	_ = latest.Conn.SetDeadline(time.Now().Add(HandshakeTimeout / 2))
	testhttp2.ReadFrame[*http2.SettingsFrame](t, latest)
	_ = oldest.WritePing(false, [8]byte{1})
	testhttp2.ReadFrame[*http2.PingFrame](t, oldest)
}

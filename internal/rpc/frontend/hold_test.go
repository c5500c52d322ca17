package frontend

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// The first SETTINGS frames of grpc-go, and of a client that disables server push.
const (
	grpcGoSettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	proxySettings  = "\x00\x00\x06\x04\x00\x00\x00\x00\x00" + "\x00\x02\x00\x00\x00\x00"
)

// connectRawClient returns both ends of a connection that is presumed to have an alternative.
func (f *drainFixture) connectRawClient() (testhttp2.Client, *Connection) {
	f.connect(f.peer)
	client := testhttp2.Dial(f.t, f.drained.address)
	testhttp2.ReadFrame[*http2.SettingsFrame](f.t, client)
	conn := f.drained.ListConnections()[0]
	conn.SetClientKind(ClientRetrying)
	conn.RecordRequest(time.Now(), nil)
	return client, conn
}

// drainRawClient makes a drain expect one connection.
func (f *drainFixture) drainRawClient() {
	client, _ := f.connectRawClient()
	f.startDrain()
	testhttp2.ReadFrame[*http2.GoAwayFrame](f.t, client)
}

// HAProxy sends its call only after the server's preface.
func TestProxyIsNotHeldInsteadOfTheExpectedClient(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drainRawClient()
	proxy, err := net.Dial("tcp", f.drained.address)
	f.requireNoError(err)
	defer proxy.Close()
	f.requireNoError(proxy.SetDeadline(time.Now().Add(drainTestTimeout)))
	_, err = io.WriteString(proxy, http2.ClientPreface+proxySettings)
	f.requireNoError(err)
	_, err = proxy.Read(make([]byte, 1))
	f.requireNoError(err)
	testhttp2.Dial(t, f.drained.address)
	f.waitForHeld(1)
}

func TestClientHelloOfOpenSSLIsNotHeld(t *testing.T) {
	s := socket{handshake: &handshake{slots: newTestSlots(1, 0), hold: func() error { return errHoldExpired }}}
	if err := s.handleClientHello(&tls.ClientHelloInfo{SupportedProtos: []string{protocolHTTP2}, Extensions: []uint16{extensionEncryptThenMAC}}); err != nil {
		t.Error(err)
	}
}

func FuzzIsProxyInput(f *testing.F) {
	f.Add([]byte(proxySettings))
	f.Add([]byte(proxySettings[:10]))
	f.Fuzz(func(t *testing.T, suffix []byte) {
		preface := http2.ClientPreface[protocolPrefixBytes:]
		isProxyInput(append([]byte(preface), suffix...))
		if input := append([]byte(preface+grpcGoSettings), suffix...); isProxyInput(input) != (len(input) >= maxPrefaceBytes) {
			t.Errorf("isProxyInput(%q) is %v", input, isProxyInput(input))
		}
	})
}

// The client that got the GOAWAY has exited, or was served because another connection arrived first.
func TestClientsWithShortTimeoutsAreNotHeldForever(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drainRawClient()
	for range 2 {
		client := testhttp2.Dial(t, f.drained.address)
		f.waitForHeld(1)
		client.Conn.Close()
		f.waitForHeld(0)
	}
	addedCount := f.drained.CountAddedConnections()
	testhttp2.Dial(t, f.drained.address)
	f.waitUntil("the third connection is served or held", func() bool {
		return f.drained.CountAddedConnections() > addedCount || f.drained.CountHeldConnections() > 0
	})
	if f.drained.CountHeldConnections() > 0 {
		t.Error("a third connection is held after two were closed early")
	}
}

func TestClientIsHeldAgainAfterEachConnectTimeout(t *testing.T) {
	f := newDrainFixture(t, false)
	f.drained.timing.minHold, f.drained.timing.repeatedHold = time.Hour, 0
	f.drainRawClient()
	for range 4 {
		client := testhttp2.Dial(t, f.drained.address)
		f.waitForHeld(1)
		client.Conn.Close()
		f.waitForHeld(0)
	}
}

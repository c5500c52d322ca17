package frontend

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// endRecorder notes the end of its input, which TLS does not read after a closing alert.
type endRecorder struct {
	*net.TCPConn
	hasEnded bool
}

func (r *endRecorder) Read(destination []byte) (int, error) {
	length, err := r.TCPConn.Read(destination)
	r.hasEnded = errors.Is(err, io.EOF)
	return length, err
}

func TestDisconnectedClientGetsNoClosingAlert(t *testing.T) {
	f := startEchoFrontend(t, tls.VersionTLS13)
	f.clientTLS.ServerName = "127.0.0.1"
	socket := &endRecorder{TCPConn: require.Value(net.Dial("tcp", f.address)).(*net.TCPConn)}
	client := tls.Client(socket, f.clientTLS)
	checkEcho(t, testhttp2.NewClient(t, client), 1)
	if err := socket.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	if _, err := io.Copy(io.Discard, client); err != nil || !socket.hasEnded {
		t.Errorf("error=%v, hasEnded=%t, expected the end of the TCP stream without an alert", err, socket.hasEnded)
	}
}

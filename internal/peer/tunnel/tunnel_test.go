package tunnel

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// connectEndpoints returns both ends of a connection. isDropped sees each message of the dialer.
func connectEndpoints(t *testing.T, isDropped func(message []byte) bool) (dialed, accepted net.Conn) {
	var endpoints [2]*Endpoint
	for i := range endpoints {
		endpoints[i] = NewEndpoint(func(peer uint64, parts ...[]byte) bool {
			if message := slices.Concat(parts...); i == 1 || !isDropped(message) {
				endpoints[peer].HandleMessage(uint64(i), message)
			}
			return true
		})
		t.Cleanup(func() { _ = endpoints[i].Close() })
	}
	dialed, err := endpoints[0].Dial(1)
	if err == nil {
		accepted, err = endpoints[1].Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	return dialed, accepted
}

func generateData() []byte {
	data := make([]byte, 10*windowMessages*maxPayloadBytes)
	rand.Read(data)
	return data
}

func TestConnectionCarriesBothDirectionsUntilClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialed, accepted := connectEndpoints(t, func([]byte) bool { return false })
		expected := generateData()
		go func() { _, _ = dialed.Write(expected) }()
		go func() { _, _ = io.Copy(accepted, accepted) }()
		actual := make([]byte, len(expected))
		if _, err := io.ReadFull(dialed, actual); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the echo differs, error = %v", err)
		}
		_ = dialed.Close()
		synctest.Wait()
		for _, end := range []net.Conn{dialed, accepted} {
			if count := len(end.(*connection).endpoint.connections); count > 0 {
				t.Errorf("%d connections remain after Close", count)
			}
		}
	})
}

func TestSenderStopsAtTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var messageCount atomic.Int64
		dialed, _ := connectEndpoints(t, func([]byte) bool { return messageCount.Add(1) == 0 })
		go func() { _, _ = dialed.Write(generateData()) }()
		synctest.Wait()
		if messageCount.Load() != 1+windowMessages {
			t.Errorf("%d messages to a peer that does not read, expected %d", messageCount.Load(), 1+windowMessages)
		}
	})
}

func TestDroppedMessageEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var messageCount atomic.Int64
		dialed, accepted := connectEndpoints(t, func([]byte) bool { return messageCount.Add(1) == 4 })
		data := generateData()
		go func() { _, _ = dialed.Write(data) }()
		if actual, _ := io.ReadAll(accepted); !bytes.HasPrefix(data[:2*maxPayloadBytes], actual) {
			t.Errorf("read %d bytes, expected a prefix of the two payloads before the dropped one", len(actual))
		}
	})
}

func FuzzHandleMessage(f *testing.F) {
	open := append([]byte{marker, kindOpen}, make([]byte, 16)...)
	f.Add(open)
	f.Add([]byte{marker, kindData, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 'x'})
	f.Fuzz(func(t *testing.T, message []byte) {
		endpoint := NewEndpoint(func(uint64, ...[]byte) bool { return true })
		defer endpoint.Close()
		endpoint.HandleMessage(1, open)
		if isHandled := endpoint.HandleMessage(1, message); isHandled != bytes.HasPrefix(message, []byte{marker}) {
			t.Errorf("isHandled=%t for message %x", isHandled, message)
		}
	})
}

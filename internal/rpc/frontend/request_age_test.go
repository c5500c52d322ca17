package frontend

import (
	"context"
	"net/url"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

// Bug 2571.
func TestHoldCountsAsUnreadTime(t *testing.T) {
	const holdDuration = 2 * time.Second
	f, started, durations := newTestFrontend(t, 100), make(chan struct{}), make(chan time.Duration, 1)
	f.config.Started, f.config.NewContext = started, func(conn *Connection) context.Context {
		durations <- conn.TakeUnreadDuration()
		return context.Background()
	}
	require.NoError(t, f.Listen([]url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}, PortShared, nil))
	testhttp2.Dial(t, f.listeners[0].getSocket().Addr().String())
	time.Sleep(holdDuration)
	close(started)
	// On a busy machine, the hold can begin well after the accept.
	if duration := <-durations; duration < holdDuration/10 {
		t.Errorf("the unread duration is %v, expected about %v", duration, holdDuration)
	}
}

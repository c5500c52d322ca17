package frontend

import (
	"testing"
	"time"

	"golang.org/x/net/http2"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/testhttp2"
)

func TestSuspendedWriteDelaysNoOtherAndWaitsForItsOwnCancellation(t *testing.T) {
	for name, cancel := range map[string]func(testhttp2.Client){
		"reset": func(c testhttp2.Client) { _ = c.WriteRSTStream(1, http2.ErrCodeCancel) },
		"close": func(c testhttp2.Client) { c.Conn.Close() },
	} {
		f, client, call := openCall(t)
		conn := f.ListConnections()[0]
		call.SuspendWrite()
		conn.polled.setSuspended(true)
		cancel(client)
		for name == "reset" && countUnacknowledgedBytes(getRawSocket(t, client)) > 0 && wait.Sleep(t.Context(), time.Millisecond) == nil {
		}
		for name == "close" && !conn.IsClosedByClient() && wait.Sleep(t.Context(), time.Millisecond) == nil {
		}
		// This would never return if it waited for the unread socket.
		if err := f.WaitForCancellations(t.Context(), time.Now()); err != nil {
			t.Fatal(err)
		}
		call.ResumeWrite()
		time.AfterFunc(20*time.Millisecond, func() { conn.polled.setSuspended(false) })
		if err := f.WaitForCancellations(t.Context(), call.GetOpenTime()); err != nil || call.Context().Err() == nil {
			t.Errorf("%s: WaitForCancellations returned %v before the resumed write's context had ended", name, err)
		}
	}
}

package serving

import (
	"context"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/frontend"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// disconnectionCheckInterval bounds how long a JSON call outlasts its client.
const disconnectionCheckInterval = 5 * time.Second

// cancelOnDisconnection returns a child of parent that also ends once the client has closed conn.
// net/http no longer notices that after it has received a byte beyond an HTTP/1 request.
func cancelOnDisconnection(parent context.Context, conn *frontend.Connection) (context.Context, context.CancelFunc) {
	ctx, cancel := grpcserver.WithCallOnEnd(parent)
	// Only a call that outlasts the first interval gets a goroutine.
	timer := time.AfterFunc(disconnectionCheckInterval, func() {
		for !conn.IsClosedByClient() && wait.Sleep(ctx, disconnectionCheckInterval) == nil {
		}
		cancel()
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

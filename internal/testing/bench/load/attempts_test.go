package load

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
)

func TestOnlyAttemptsAfterAFailureAreRetries(t *testing.T) {
	var retryCount atomic.Int64
	ctx := withRetryCount(t.Context(), &retryCount)
	// The second and third attempts are retries. The fourth is the next page of a list.
	for _, result := range []error{io.EOF, io.EOF, nil, io.EOF} {
		_ = countRetry(ctx, "", nil, nil, nil, func(context.Context, string, any, any, *grpc.ClientConn, ...grpc.CallOption) error { return result })
	}
	if count := retryCount.Load(); count != 2 {
		t.Errorf("retries=%d, expected 2", count)
	}
}

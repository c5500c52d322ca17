// Package apierror has the gRPC errors that members return and that steadykv's own clients interpret.
package apierror

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrRedirect makes clientv3 send a request again, to its next endpoint. It is
// returned only for a request that can never take effect.
var ErrRedirect = status.Error(codes.Unavailable, "there is no connection available")

// Package serving has what a member and a proxy share in serving clients: HTTP servers and
// probes, the metadata, errors and metrics of calls, and systemd's watchdog.
package serving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // clients may compress their calls
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// messageOverheadBytes lets a slightly oversized request reach the
// dispatcher and get etcd's error instead of gRPC's.
const messageOverheadBytes = 512 << 10

// RenewalGracePeriod is how long a shutdown waits for a keepalive stream that satisfies MayBeSingleRenewal.
const RenewalGracePeriod = time.Second

// NewGRPCConfig returns the configuration of a server. The limits on streams and pings apply only if servesClients.
func NewGRPCConfig(settings *config.Config, codec encoding.CodecV2, servesClients bool) grpcserver.Config {
	result := grpcserver.Config{Codec: codec, Buffers: MessageBuffers, MaxMessageBytes: settings.MaxRequestBytes + messageOverheadBytes}
	if servesClients {
		result.MaxConcurrentStreams, result.MinPingInterval = uint32(settings.MaxConcurrentStreams), settings.KeepaliveMinTime
		result.KeepaliveInterval, result.KeepaliveTimeout = settings.KeepaliveInterval, settings.KeepaliveTimeout
		result.ConvertRejection = PreserveWatches
		result.IsRepeatable = IsRepeatable
	}
	return result
}

// IsRepeatable implements grpcserver.Config.IsRepeatable.
func IsRepeatable(fullMethodName string) bool { return fullMethodName == pb.KV_Range_FullMethodName }

// StartGracefulStop returns a function that waits until the calls of all servers have finished or ctx ends.
func StartGracefulStop(ctx context.Context, httpServers []*http.Server, grpcServers ...*grpcserver.Server) (waitForCalls func()) {
	var servers sync.WaitGroup
	for _, server := range httpServers {
		servers.Go(func() { _ = server.Shutdown(ctx) })
	}
	for _, server := range grpcServers {
		stopped := make(chan struct{})
		go func() {
			server.GracefulStop()
			close(stopped)
		}()
		servers.Go(func() {
			select {
			case <-stopped:
			case <-ctx.Done():
			}
		})
	}
	return servers.Wait
}

// ConvertError returns the code for the metrics and the error for the caller, which is a gRPC client if isDirect.
// clientv3 repeats a call that ends in Canceled or DeadlineExceeded while its
// own context is live, which could apply a write twice, so it gets neither.
func ConvertError(call *grpcserver.Call, isDirect bool, err error) (codes.Code, error) {
	converted, isStatus := status.FromError(err)
	if !isStatus {
		converted = status.FromContextError(err)
	}
	switch code := converted.Code(); {
	case errors.Is(call.GetCause(), context.Canceled):
		return codes.Canceled, rpctypes.ErrGRPCTimeout
	case isDirect && call.HasExpired() && !IsClientV3(call.Context()):
		return codes.DeadlineExceeded, status.FromContextError(context.DeadlineExceeded).Err()
	case code == codes.Canceled || code == codes.DeadlineExceeded:
		return codes.Unavailable, rpctypes.ErrGRPCTimeout
	default:
		return code, converted.Err()
	}
}

// GetToken returns the unverified token of the call of ctx, or "".
func GetToken(ctx context.Context) string {
	fields := grpcserver.GetMetadata(ctx)
	return cmp.Or(fields.Get(rpctypes.TokenFieldNameGRPC), fields.Get(rpctypes.TokenFieldNameSwagger))
}

// IsClientV3 reports whether the caller in ctx is etcd's Go client, which alone sends its API version.
func IsClientV3(ctx context.Context) bool {
	_, hasVersion := grpcserver.GetMetadata(ctx).Lookup(rpctypes.MetadataClientAPIVersionKey)
	return hasVersion
}

// GetForwardedClientVersion returns an API version with the same ResumesAfterProgress as
// that of the caller in ctx, whose own may have characters that gRPC refuses to send.
func GetForwardedClientVersion(ctx context.Context) string {
	if ResumesAfterProgress(ctx) {
		return "3.7"
	}
	return "3.5"
}

// ResumesAfterProgress reports whether the caller in ctx is clientv3 3.7 or later, which resumes a watch after a progress revision.
// Releases up to 3.5.7 and 3.6.0-alpha.0 resume at it. They send the version of etcd's api module, and compile with that up to 3.6.
// A version with a patch number is that of a member up to 0.5.0, which forwards every clientv3 as "3.7.0".
func ResumesAfterProgress(ctx context.Context) bool {
	var major, minor int
	// The newline rejects any text after the minor number.
	_, err := fmt.Sscanf(grpcserver.GetMetadata(ctx).Get(rpctypes.MetadataClientAPIVersionKey), "%d.%d\n", &major, &minor)
	return err == nil && (major > 3 || major == 3 && minor >= 7)
}

// RequiresLeader reports whether the call of ctx must fail while the cluster has no leader.
func RequiresLeader(ctx context.Context) bool {
	return grpcserver.GetMetadata(ctx).Get(rpctypes.MetadataRequireLeaderKey) == rpctypes.MetadataHasLeader
}

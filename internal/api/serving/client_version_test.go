package serving

import (
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

func TestOnlyAnUnambiguousVersionResumesAfterProgress(t *testing.T) {
	for version, expected := range map[string]bool{
		"3.7": true, "3.10": true, "4.0": true,
		"": false, "unknown": false, "3.5": false, "3.6": false,
		"3.7.0": false, // A member up to 0.5.0 forwards every clientv3 with this version.
	} {
		ctx := grpcserver.WithMetadata(t.Context(), grpcserver.NewMetadata(rpctypes.MetadataClientAPIVersionKey, version))
		forwarded := grpcserver.WithMetadata(t.Context(), grpcserver.NewMetadata(rpctypes.MetadataClientAPIVersionKey, GetForwardedClientVersion(ctx)))
		if ResumesAfterProgress(ctx) != expected || ResumesAfterProgress(forwarded) != expected {
			t.Errorf("version %q: the result is %t, and %t after forwarding, expected %t", version, ResumesAfterProgress(ctx), ResumesAfterProgress(forwarded), expected)
		}
	}
}

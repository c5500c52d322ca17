package upstream

import (
	"encoding/base64"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// maxCallerFieldBytes leaves room for a token and the Cluster's own fields, because oversized headers end a connection that all callers share.
const maxCallerFieldBytes = grpcwire.MaxHeaderListBytes / 4

var (
	// reservedKeys belong to HTTP/2 or gRPC, or have a field in Metadata. With the API version, a member would take the connection for clientv3's.
	reservedKeys = []string{
		"connection", "content-length", "content-type", "host", "keep-alive", "proxy-connection", "te", "transfer-encoding", "upgrade", "user-agent",
		"grpc-encoding", "grpc-accept-encoding", "grpc-message", "grpc-message-type", "grpc-status", "grpc-timeout",
		rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataClientAPIVersionKey,
	}
	reservedKeyPrefixes = []string{":", "steadykv-"}
)

// ConvertMetadata returns the header fields of a caller's outgoing metadata, whose keys are in lower case, without the reserved ones.
func ConvertMetadata(outgoing metadata.MD) (fields []hpack.HeaderField, _ error) {
	byteCount := 0
	for key, values := range outgoing {
		if slices.Contains(reservedKeys, key) || slices.ContainsFunc(reservedKeyPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			continue
		}
		for _, value := range values {
			if strings.HasSuffix(key, "-bin") {
				value = base64.RawStdEncoding.EncodeToString([]byte(value))
			}
			if !httpguts.ValidHeaderFieldName(key) || !httpguts.ValidHeaderFieldValue(value) {
				return nil, status.Errorf(codes.Internal, "steadykv: the metadata key %q or its value has a character that a header field cannot have", key)
			}
			field := hpack.HeaderField{Name: key, Value: value}
			fields, byteCount = append(fields, field), byteCount+int(field.Size())
		}
	}
	if byteCount > maxCallerFieldBytes {
		return nil, status.Errorf(codes.Internal, "steadykv: the outgoing metadata has %d bytes, expected at most %d", byteCount, maxCallerFieldBytes)
	}
	return fields, nil
}

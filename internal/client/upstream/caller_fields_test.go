package upstream

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/kv/requestid"
)

func TestConvertMetadataEncodesBinaryValuesAndOmitsReservedKeys(t *testing.T) {
	fields, err := ConvertMetadata(metadata.Pairs("grpc-trace-bin", "\x00", "token", "a", "client-api-version", "3", ":path", "/", requestid.FenceKey, "a", "te", "a"))
	if expected := []hpack.HeaderField{{Name: "grpc-trace-bin", Value: "AA"}}; err != nil || !slices.Equal(fields, expected) {
		t.Errorf("fields=%v and err=%v, expected %v", fields, err, expected)
	}
}

func TestConvertMetadataRejectsWhatWouldEndTheConnection(t *testing.T) {
	for key, value := range map[string]string{"": "a", "a b": "a", "line": "\n", "large": strings.Repeat("a", maxCallerFieldBytes)} {
		if _, err := ConvertMetadata(metadata.Pairs(key, value)); err == nil {
			t.Errorf("the key %q was accepted with a value of %d bytes", key, len(value))
		}
	}
}

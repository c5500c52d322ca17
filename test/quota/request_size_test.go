package quota

import (
	"errors"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/test/harness"
)

func TestPutBeyondTheMemoryBudgetIsTooLarge(t *testing.T) {
	t.Parallel()
	f := startFixture(t, []machine{{memoryBytes: 256 << 20}}, "--max-request-bytes=33554432")
	request := &pb.PutRequest{Key: []byte("key"), Value: []byte(strings.Repeat("v", 31<<20))}
	if _, err := pb.NewKVClient(f.NewClient().ActiveConnection()).Put(harness.NewContext(t), request); !errors.Is(err, rpctypes.ErrGRPCRequestTooLarge) {
		t.Errorf("error = %v, expected %v", err, rpctypes.ErrGRPCRequestTooLarge)
	}
}

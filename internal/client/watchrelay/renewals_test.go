package watchrelay

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
)

func TestRenewalsOfAnOutageAreRepeatedOnce(t *testing.T) {
	var respondedIDs []int64
	renewals := NewRenewals(func(response []byte) error {
		respondedIDs = append(respondedIDs, int64(wire.FindField(response, leaseIDField).Varint))
		return nil
	})
	requestedIDs := []int64{7, 7, 7, 8, 7, 7}
	for _, id := range requestedIDs {
		request, _ := proto.Marshal(&pb.LeaseKeepAliveRequest{ID: id})
		if isHandled, err := renewals.HandleRequest(request); !isHandled || err != nil {
			t.Fatalf("HandleRequest returned %t and %v", isHandled, err)
		}
		renewals.Restart()
	}
	requests := renewals.TakeRequests()
	for _, request := range requests {
		response, _ := proto.Marshal(&pb.LeaseKeepAliveResponse{ID: int64(wire.FindField(request, 1).Varint)})
		if err := renewals.HandleResponse(response); err != nil {
			t.Fatal(err)
		}
	}
	if len(requests) != 3 || !slices.Equal(respondedIDs, requestedIDs) {
		t.Errorf("%d requests gave answers for %v, expected 3 and %v", len(requests), respondedIDs, requestedIDs)
	}
}

package proxy_test

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/client/watchrelay"
	"steadykv.example/steadykv/internal/kv/watch/resume"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// Without that progress, the relay's idle watches could not move after a compaction.
func TestRelayGetsProgressDespiteAFutureWatch(t *testing.T) {
	cluster, _ := startProxiedCluster(t, 1)
	ctx, member := harness.NewContext(t), cluster.Members[0]
	stream, _ := openWatch(ctx, dialWithoutRetries(t, member), &pb.WatchCreateRequest{Key: []byte("future"), StartRevision: 1000})
	revision := require.Value(cluster.NewClient(member).Put(ctx, "other", "")).Header.Revision

	relay := watchrelay.New(watchrelay.Config{Handover: resume.Handover{Watches: []resume.Watch{{Request: &pb.WatchCreateRequest{StartRevision: 1000}}}, Revision: revision}})
	harness.RequireNoError(t, relay.HandleResponse(require.Value(proto.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{}, WatchId: 1, Created: true}))))
	relay.TakeRequests()
	relay.RequestProgress()
	request := &pb.WatchRequest{}
	harness.RequireNoError(t, proto.Unmarshal(relay.TakeRequests()[0], request))
	harness.RequireNoError(t, stream.Send(request))
	if response := require.Value(stream.Recv()); response.WatchId != -1 || response.Header.Revision != revision {
		t.Errorf("got %v, expected progress for the whole stream at revision %d", response, revision)
	}
}

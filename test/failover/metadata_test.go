package failover_test

import (
	"context"
	"net"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// metadataServer is a single member that answers a Range with one key for each value of the metadata that the key names.
type metadataServer struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	header *pb.ResponseHeader
}

func (s metadataServer) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: s.header, Count: int64(len(metadata.ValueFromIncomingContext(ctx, string(request.Key))))}, nil
}

func (s metadataServer) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{Header: s.header, Members: []*pb.Member{{ID: s.header.MemberId}}}, nil
}

func TestOutgoingMetadataReachesTheServer(t *testing.T) {
	t.Parallel()
	listener, server := require.Value(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
	service := metadataServer{header: &pb.ResponseHeader{ClusterId: 1, MemberId: 1, Revision: 1, RaftTerm: 1}}
	pb.RegisterKVServer(server, service)
	pb.RegisterClusterServer(server, service)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	client := newClient(t, nil, clientv3.Config{Endpoints: []string{listener.Addr().String()}})
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "traceparent", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01")
	if require.Value(client.Get(ctx, "traceparent")).Count == 0 {
		t.Error("the server received no traceparent")
	}
}

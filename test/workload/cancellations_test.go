package workload

import (
	"io"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/test/harness"
)

type scriptedStream struct {
	grpc.ClientStream
	responses []*pb.WatchResponse
}

func (*scriptedStream) SendMsg(any) error { return nil }

func (s *scriptedStream) RecvMsg(message any) error {
	if len(s.responses) == 0 {
		return io.EOF
	}
	response, _ := message.(*pb.WatchResponse)
	response.Reset()
	proto.Merge(response, s.responses[0])
	s.responses = s.responses[1:]
	return nil
}

func TestFilterDropsOnlyRequestedCancellation(t *testing.T) {
	expectedResponses := []*pb.WatchResponse{{WatchId: 1}, {WatchId: 1, Canceled: true, CompactRevision: 5}, {WatchId: 2, Canceled: true}, {WatchId: -1}}
	responses := slices.Insert(slices.Clone(expectedResponses), 2, &pb.WatchResponse{WatchId: 1, Canceled: true})
	filter := &cancellationFilter{ClientStream: &scriptedStream{responses: responses}}
	request := &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: 1}}
	harness.RequireNoError(t, filter.SendMsg(&pb.WatchRequest{RequestUnion: request}))
	for _, expected := range expectedResponses {
		actual := &pb.WatchResponse{}
		if err := filter.RecvMsg(actual); err != nil || !proto.Equal(actual, expected) {
			t.Fatalf("response=%v, err=%v, expected %v", actual, err, expected)
		}
	}
}

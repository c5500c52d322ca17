package workload

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// cancellationFilter drops the confirmation of each watch cancellation that the client has requested. clientv3 has
// already ended that watch. If it has not removed it yet, the confirmation makes it panic at the next progress (bug 775).
type cancellationFilter struct {
	grpc.ClientStream
	requestedIDs sync.Map
}

func filterCancellations(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, conn, method, options...)
	if err != nil || method != pb.Watch_Watch_FullMethodName {
		return stream, err
	}
	return &cancellationFilter{ClientStream: stream}, nil
}

func (f *cancellationFilter) SendMsg(message any) error {
	if request, _ := message.(*pb.WatchRequest); request.GetCancelRequest() != nil {
		f.requestedIDs.Store(request.GetCancelRequest().WatchId, true)
	}
	return f.ClientStream.SendMsg(message)
}

func (f *cancellationFilter) RecvMsg(message any) error {
	for {
		if err := f.ClientStream.RecvMsg(message); err != nil {
			return err
		}
		response, _ := message.(*pb.WatchResponse)
		if !response.GetCanceled() || response.Created || response.CompactRevision != 0 {
			return nil
		}
		if _, isRequested := f.requestedIDs.LoadAndDelete(response.WatchId); !isRequested {
			return nil
		}
	}
}

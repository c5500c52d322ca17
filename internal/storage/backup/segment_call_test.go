package backup

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// rejectingConnection answers its first rejectionCount streams as if they had no token.
type rejectingConnection struct {
	grpc.ClientConnInterface
	grpc.ClientStream
	rejectionCount int
}

func (c *rejectingConnection) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return c, nil
}

func (*rejectingConnection) SendMsg(any) error { return nil }
func (*rejectingConnection) CloseSend() error  { return nil }

func (c *rejectingConnection) RecvMsg(message any) error {
	if c.rejectionCount--; c.rejectionCount >= 0 {
		return rpctypes.ErrGRPCUserEmpty
	}
	message.(*pb.SnapshotResponse).Blob = []byte(streamMagic)
	return nil
}

func TestSegmentDownloadSurvivesEnablingOfAuth(t *testing.T) {
	for rejectionCount, expected := range []error{nil, nil, rpctypes.ErrGRPCUserEmpty} {
		if _, err := OpenSegmentDownload(t.Context(), &rejectingConnection{rejectionCount: rejectionCount}, SegmentRequest{}); !errors.Is(err, expected) {
			t.Errorf("after %d rejections, the error is %v, expected %v", rejectionCount, err, expected)
		}
	}
}

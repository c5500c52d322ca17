package lockservice

import (
	"context"
	"errors"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var errRedirected = status.Error(codes.Unavailable, "there is no connection available")

// redirectingConnection serves one Txn, and redirects every later call.
type redirectingConnection struct {
	grpc.ClientConnInterface
	cluster   *testCluster
	hasServed bool
}

func (c *redirectingConnection) Invoke(_ context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	if c.hasServed {
		return errRedirected
	}
	c.hasServed = true
	result, err := c.cluster.applyTxn(request.(*pb.TxnRequest))
	proto.Merge(response.(proto.Message), result)
	return err
}

func TestRedirectedLockLeavesNoKey(t *testing.T) {
	runWithCluster(t, func(cluster *testCluster) {
		for _, lease := range []int64{1, 2} {
			call := lockCall{ctx: cluster.t.Context(), conn: &redirectingConnection{cluster: cluster}, deletionSlots: semaphore.NewWeighted(1)}
			if _, _, err := call.acquire([]byte(testLockName), lease, nil, false); errors.Is(convertError(err), errRedirected) && cluster.getKey(formatKey(lease)) != nil {
				cluster.t.Error("the redirected call has left its key")
			}
		}
	})
}

package member

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/kv/state"
)

func TestResultOfAbandonedRequestReachesNoOtherCaller(t *testing.T) {
	m := startMembers(t, vfs.OS{})[0]
	if err := wait.Until(t.Context(), testTimeout, "the member serves", func() bool { return m.WaitLinearizable(t.Context()) == nil }); err != nil {
		t.Fatal(err)
	}
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 20 {
		_, _ = m.Propose(canceledCtx, state.NewPutCommand(&pb.PutRequest{Key: []byte("key")})) // Any outcome is valid.
		// The put ends first: two results for one pooled call would block the applier.
		time.Sleep(10 * time.Millisecond)
		if _, err := m.Propose(t.Context(), state.NewLeaseRevokeCommand(1)); !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
			t.Fatalf("revoking an unknown lease returned %v, expected %v", err, rpctypes.ErrGRPCLeaseNotFound)
		}
	}
}

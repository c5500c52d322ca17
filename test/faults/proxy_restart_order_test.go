package faults

import (
	"context"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

// The member's cut link holds the canceled change, of which the proxy sends no other copy.
func TestCanceledWriteDoesNotOvertakeOneThroughTheRestartedProxy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	proxy := cluster.StartProxy()
	client := cluster.NewClient(proxy)
	ctx, faultTarget := harness.NewContext(t), demoteProxiedMember(t, cluster, client)
	cluster.SetFault(faultTarget, outboundCut)
	err := callWithCancellation(ctx, 300*time.Millisecond, func(ctx context.Context) error {
		_, err := client.RoleAdd(ctx, "role")
		return err
	})
	if err == nil {
		t.Fatal("a role was added through a member that can send to no peer")
	}
	harness.RequireNoError(t, proxy.Restart())
	cluster.WaitForMembers(proxy)
	client = cluster.NewClient(proxy)
	harness.RequireNoError(t, newPutCall(client, "key", "")(ctx))
	healAndFlush(t, cluster, faultTarget)
	roles, err := client.RoleList(ctx)
	harness.RequireNoError(t, err)
	if len(roles.Roles) > 0 {
		t.Errorf("the roles are %v: the canceled change was applied after a later write", roles.Roles)
	}
}

// The old process gets the requests of two calls only after its successor has closed its sessions.
func TestCanceledWriteOfADrainingProxyDoesNotOvertakeOneThroughItsSuccessor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	proxy := cluster.StartProxy()
	client := cluster.NewClient(proxy)
	ctx, faultTarget := harness.NewContext(t), demoteProxiedMember(t, cluster, client)
	successor := cluster.NewProxy()
	successor.ClientURL = proxy.ClientURL
	canceledCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The stream's description makes gRPC send the header fields at once.
	description := &grpc.StreamDesc{ClientStreams: true}
	put := require.Value(client.ActiveConnection().NewStream(ctx, description, pb.KV_Put_FullMethodName))
	roleAdd := require.Value(client.ActiveConnection().NewStream(canceledCtx, description, pb.Auth_RoleAdd_FullMethodName))
	harness.RequireNoError(t, newPutCall(client, "key", "")(ctx))
	harness.RequireNoError(t, proxy.Signal(syscall.SIGTERM))
	client.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready)
	cluster.StartMembers(successor)
	client = cluster.NewClient(successor)
	harness.RequireNoError(t, newPutCall(client, "key", "")(ctx))

	// Either call may fail, at the latest when the drain times out.
	_, _ = put.SendMsg(&pb.PutRequest{Key: []byte("drained")}), put.CloseSend()
	if err := put.RecvMsg(&pb.PutResponse{}); status.Code(err) != codes.OK && status.Code(err) != codes.Unavailable {
		t.Errorf("the put through the draining proxy ended with %v, expected success or Unavailable", err)
	}
	cluster.SetFault(faultTarget, outboundCut)
	_, _ = roleAdd.SendMsg(&pb.AuthRoleAddRequest{Name: "role"}), roleAdd.CloseSend()
	defer time.AfterFunc(300*time.Millisecond, cancel).Stop()
	if roleAdd.RecvMsg(&pb.AuthRoleAddResponse{}) == nil {
		t.Skip("the draining proxy had moved to another member")
	}
	harness.RequireNoError(t, newPutCall(client, "key", "")(ctx))
	healAndFlush(t, cluster, faultTarget)
	if roles := require.Value(client.RoleList(ctx)).Roles; len(roles) > 0 {
		t.Errorf("the roles are %v: the canceled change was applied after a later write", roles)
	}
}

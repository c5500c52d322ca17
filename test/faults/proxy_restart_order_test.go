package faults

import (
	"context"
	"testing"
	"time"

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

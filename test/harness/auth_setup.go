package harness

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
)

// EnableAuth adds the users root and agent, whose passwords are their names, and enables auth. agent may use the prefix "agent/".
func EnableAuth(ctx context.Context, client *clientv3.Client) {
	for _, name := range []string{"root", "agent"} {
		require.Value(client.RoleAdd(ctx, name))
		require.Value(client.UserAdd(ctx, name, name))
		require.Value(client.UserGrantRole(ctx, name, name))
	}
	require.Value(client.RoleGrantPermission(ctx, "agent", "agent/", "agent0", clientv3.PermissionType(clientv3.PermReadWrite)))
	require.Value(client.AuthEnable(ctx))
}

package server

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestLoginsAfterARestartRunNoBcrypt(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3)
	ctx, anonymous := t.Context(), newClient(members...)
	require.Value(anonymous.UserAdd(ctx, "root", "secret"))
	require.Value(anonymous.UserGrantRole(ctx, "root", "root"))
	agents := make([]*clientv3.Client, 6)
	for i := range agents {
		require.Value(anonymous.UserAdd(ctx, fmt.Sprint("agent", i), fmt.Sprint("password", i)))
	}
	granted := require.Value(anonymous.Grant(ctx, 600))
	require.Value(anonymous.AuthEnable(ctx))
	if token := require.Value(anonymous.Authenticate(ctx, "root", "secret")).Token; token != auth.RemoveProof(token) {
		t.Errorf("token=%q of a first login, which its caller may store, has a proof", token)
	}
	for i := range agents {
		agents[i] = require.Value(clientv3.New(clientv3.Config{
			Endpoints: anonymous.Endpoints(), Username: fmt.Sprint("agent", i), Password: fmt.Sprint("password", i), Logger: zap.NewNop(),
		}))
		defer agents[i].Close()
	}
	// Each renewal opens a stream, for which clientv3 logs in.
	renewLeases := func() {
		for _, agent := range agents {
			for range members {
				require.Value(agent.KeepAliveOnce(newContext(t), granted.ID))
			}
		}
	}
	renewLeases()
	for _, restarted := range [][]*testMember{members[:1], members} {
		for _, m := range restarted {
			assertError(t, "result of Run", m.stop(), nil)
		}
		startMembers(restarted)
		renewLeases()
		for _, m := range restarted {
			if count := m.getCounter("steadykv_auth_bcrypt_comparisons_total"); count != 0 {
				t.Errorf("%s ran bcrypt %v times after a restart of %d members, expected 0", m.name, count, len(restarted))
			}
		}
	}
	_, err := agents[0].Authenticate(newContext(t), "agent0", "password1")
	assertError(t, "a wrong password beside a proof", err, rpctypes.ErrGRPCAuthFailed)
}

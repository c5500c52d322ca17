package upstream

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/test/harness"
)

func TestMembershipIsReadWithTheTokenOfAnOpenStream(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--bcrypt-cost=4"}}), harness.NewContext(t)
	direct, absent := cluster.NewClient(cluster.Members[0]), cluster.Members[1:]
	require.Value(direct.UserAdd(ctx, "root", "root"))
	require.Value(direct.UserGrantRole(ctx, "root", "root"))
	require.Value(direct.AuthEnable(ctx))
	token := require.Value(direct.Authenticate(ctx, "root", "root")).Token
	c := newClient(t, upstream.Config{Endpoints: cluster.Endpoints()[:1], RefreshInterval: time.Second})
	c.waitForConnections(1)
	// The read that the opening of the route starts finds no quorum.
	for _, member := range absent {
		member.Kill()
	}
	require.Value(c.OpenRoute(t.Context(), upstream.Metadata{Token: token}))
	time.Sleep(11 * time.Second)
	cluster.StartMembers(absent...)
	c.waitForConnections(2)
}

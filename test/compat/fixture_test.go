package compat

import (
	"crypto/rand"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// fixture is a cluster of three members with a client for one follower.
type fixture struct {
	*harness.Cluster
	t        *testing.T
	follower *harness.Member
	client   *clientv3.Client
}

func startFixture(t *testing.T, arguments ...string) *fixture {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: arguments})
	follower := selectServers(t, cluster, cluster.ListOthers(cluster.WaitForLeader())...)[0]
	return &fixture{Cluster: cluster, t: t, follower: follower, client: cluster.NewClient(follower)}
}

// run requires that operation succeeds.
func (f *fixture) run(operation clientv3.Op) clientv3.OpResponse {
	f.t.Helper()
	response, err := f.client.Do(harness.NewContext(f.t), operation)
	harness.RequireNoError(f.t, err)
	return response
}

func (f *fixture) putKey(key, value string) (revision int64) {
	f.t.Helper()
	return f.run(clientv3.OpPut(key, value)).Put().Header.Revision
}

func (f *fixture) deleteKey(key string) (revision int64) {
	f.t.Helper()
	return f.run(clientv3.OpDelete(key)).Del().Header.Revision
}

func (f *fixture) compactHistory(revision int64) {
	f.t.Helper()
	_, err := f.client.Compact(harness.NewContext(f.t), revision, clientv3.WithCompactPhysical())
	harness.RequireNoError(f.t, err)
}

func (f *fixture) openWatchStream() *watchStream {
	return openWatchStream(f.t, dialMember(f.t, f.follower))
}

// newRandomValue returns text that compresses little.
func newRandomValue(length int) string {
	var value strings.Builder
	for value.Len() < length {
		value.WriteString(rand.Text())
	}
	return value.String()[:length]
}

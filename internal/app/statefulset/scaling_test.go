package statefulset

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

// growingClusterMock gains the pod kv-1 after its first listing, and calls onRemove with the ID of each removed member.
type growingClusterMock struct {
	clusterMock
	onRemove func(id uint64)
}

func (c *growingClusterMock) MemberList(ctx context.Context, _ ...clientv3.OpOption) (*clientv3.MemberListResponse, error) {
	defer func() { c.podNames = []string{"kv-0", "kv-1"} }()
	return c.clusterMock.MemberList(ctx)
}

func (c *growingClusterMock) MemberRemove(_ context.Context, id uint64) (*clientv3.MemberRemoveResponse, error) {
	c.onRemove(id)
	return &clientv3.MemberRemoveResponse{}, nil
}

// Bug 1277: the count rose and fell between two reads, so no pod compared it with the members.
func TestMemberBeyondAnUnchangedReplicaCountIsRemoved(t *testing.T) {
	_, accountDirectory := startKubernetesMock(t, 1, nil)
	ctx, cancel := context.WithTimeout(t.Context(), 4*scaleInterval)
	defer cancel()
	var removedIDs []uint64
	cluster := &growingClusterMock{clusterMock{podNames: []string{"kv-0"}}, func(id uint64) {
		removedIDs = append(removedIDs, id)
		cancel()
	}}
	options := createOptions(t, "kv-0", nil)
	options.NewClient = func(ctx context.Context, _ string) (*clientv3.Client, error) {
		client := clientv3.NewCtxClient(ctx)
		client.Cluster = cluster
		return client, nil
	}
	writeIdentity(t, options.Settings.DataDirectory)
	require.NoError(t, createPod(options, accountDirectory).followScale(ctx, startPlan{replicaCount: 1}))
	if !slices.Equal(removedIDs, []uint64{1}) {
		t.Errorf("removedIDs=%v, expected [1]", removedIDs)
	}
}

// Bug 1278: at cluster version 3, the state is directly in the data directory.
func TestRemovedStateInTheFlatLayoutIsDiscarded(t *testing.T) {
	ctx, accountDirectory := startKubernetesMock(t, 2, nil)
	p := createPod(createOptions(t, "kv-1", &clusterMock{clusterID: ownClusterID, podNames: []string{"kv-0"}}), accountDirectory)
	dataDirectory, parentDirectory := p.Settings.DataDirectory, t.TempDir()
	writeIdentity(t, parentDirectory)
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(parentDirectory, storage.MemberDirectoryName))))
	operatorFile := filepath.Join(dataDirectory, "notes")
	require.NoError(t, os.WriteFile(operatorFile, nil, 0o600))
	if p.needsJoin() {
		t.Fatal("the flat layout has no identity")
	}
	require.NoError(t, p.discardRemovedState(ctx))
	if !p.needsJoin() {
		t.Error("the data directory still has an identity")
	}
	require.Value(os.Stat(operatorFile))
	writeIdentity(t, dataDirectory)
}

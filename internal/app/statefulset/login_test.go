package statefulset

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/require"
)

func TestRejectedLoginIsNotRepeatedAtEachPoll(t *testing.T) {
	ctx, accountDirectory := startKubernetesMock(t, 1, nil)
	options, loginCount := createOptions(t, "kv-0", nil), 0
	options.NewClient = func(context.Context, string) (*clientv3.Client, error) {
		loginCount++
		return nil, rpctypes.ErrAuthFailed
	}
	writeIdentity(t, options.Settings.DataDirectory)
	require.NoError(t, createPod(options, accountDirectory).followScale(ctx, startPlan{replicaCount: 1}))
	if loginCount != 1 {
		t.Errorf("the pod logged in %d times in three polls, expected once", loginCount)
	}
}

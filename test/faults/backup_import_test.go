package faults

import (
	"errors"
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

func TestBackupThatAnImportEndsCanBeRepeated(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 80, 500 << 10
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3, "--max-log-bytes=1048576"))
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	client := cluster.NewClient(cluster.ListOthers(follower)...)
	putRandomValues(t, client, keyCount, keyCount, valueBytes)
	conn, err := grpc.NewClient(strings.TrimPrefix(follower.ClientURL, "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	harness.RequireNoError(t, err)
	defer conn.Close()
	var backup pb.Maintenance_SnapshotClient
	harness.WaitUntil(t, "the backup begins", func() bool {
		if backup, err = pb.NewMaintenanceClient(conn).Snapshot(t.Context(), &pb.SnapshotRequest{}); err == nil {
			_, err = backup.Recv()
		}
		return err == nil
	})
	cluster.SetFault(follower, harness.NewIsolation())
	importCount := cluster.CountInLog(follower, importLogText)
	putRandomValues(t, client, keyCount, keyCount, valueBytes)
	current, err := client.Get(harness.NewContext(t), "absent")
	harness.RequireNoError(t, err)
	_, err = client.Compact(harness.NewContext(t), current.Header.Revision)
	harness.RequireNoError(t, err)
	cluster.SetFault(follower, harness.Fault{})
	harness.WaitUntil(t, "the follower has imported", func() bool { return cluster.CountInLog(follower, importLogText) > importCount })
	for err == nil {
		_, err = backup.Recv()
	}
	if code := status.Code(err); code != codes.Unavailable && code != codes.Aborted && !errors.Is(err, io.EOF) {
		t.Errorf("the backup ended with %v, expected its end or an error that asks for a retry", err)
	}
}

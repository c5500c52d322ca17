package faults

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/test/harness"
)

// Bug 317.
func TestBackupWhileAValueIsLostFailsAndKeepsTheOtherKeys(t *testing.T) {
	saveWhileValueIsLost(t, func(c *valueCluster) string { return c.Members[0].ClientURL })
}

func TestBackupThatDiscoversALostValueKeepsTheOtherKeys(t *testing.T) {
	saveWhileValueIsLost(t, func(c *valueCluster) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		harness.RequireNoError(t, err)
		server := grpc.NewServer()
		pb.RegisterMaintenanceServer(server, &discoveryRelay{member: pb.NewMaintenanceClient(c.NewClient().ActiveConnection())})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		return listener.Addr().String()
	})
}

// discoveryRelay ends the first backup after one chunk, as a member does that finds an evicted value corrupted.
type discoveryRelay struct {
	pb.UnimplementedMaintenanceServer
	member    pb.MaintenanceClient
	callCount atomic.Int64
}

func (r *discoveryRelay) Snapshot(request *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	source, err := r.member.Snapshot(stream.Context(), request)
	for isFirst := r.callCount.Add(1) == 1; err == nil; {
		var chunk *pb.SnapshotResponse
		if chunk, err = source.Recv(); err == nil {
			err = stream.Send(chunk)
		}
		if isFirst {
			return status.Error(codes.DataLoss, "a value is lost")
		}
	}
	return err
}

func saveWhileValueIsLost(t *testing.T, getEndpoint func(*valueCluster) string) {
	c := startValueCluster(t, 1)
	member, lost, path := c.Members[0], c.current[2], filepath.Join(t.TempDir(), "backup")
	c.Kill()
	c.flipByte(member, lost)
	c.StartMembers(member)
	c.waitForStatusError(member, "is damaged on every member")
	output, err := exec.Command(harness.BuildSteadykv(t), "snapshot", "save", path, "--endpoints", getEndpoint(c)).CombinedOutput()
	if _, statErr := os.Stat(path); err == nil || statErr == nil || !strings.Contains(string(output), lost.key) || !strings.Contains(string(output), path+".incomplete") {
		t.Fatalf("snapshot save returned %v and printed %q, expected a failure that names the key and another file", err, output)
	}
	c.Kill()
	harness.RequireNoError(t, member.Erase())
	harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "snapshot", "restore", path+".incomplete", "--data-dir", member.DataDirectory,
		"--name", member.Name, "--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL))
	c.StartMembers(member)
	response, err := c.NewClient().Get(c.ctx, storedKeyPrefix, clientv3.WithPrefix())
	harness.RequireNoError(t, err)
	if kvs := response.Kvs; len(kvs) != 2 || string(kvs[0].Value) != c.current[0].value || string(kvs[1].Value) != c.current[1].value {
		t.Errorf("the restored cluster has %d keys, expected the current values of the two intact ones", len(kvs))
	}
}

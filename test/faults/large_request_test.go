package faults

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/test/harness"
)

const largeRequestFlag = "--max-request-bytes=33554432"

func waitForCurrentVersion(cluster *harness.Cluster) {
	for _, member := range cluster.Members {
		cluster.WaitForStatus(member, "applies the current version", func(status harness.Status) bool { return status.ClusterVersion == version.MaxCluster })
	}
}

// buildNestedTxn returns groupCount*1000 gets in a branch that is not taken.
// Each has 7 bytes in the request, and about twice as many in the log.
func buildNestedTxn(groupCount int) *pb.TxnRequest {
	operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k")}}}
	operation = &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{operation}, 1000)}}}
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("nested")}}}
	return &pb.TxnRequest{Success: []*pb.RequestOp{put}, Failure: slices.Repeat([]*pb.RequestOp{operation}, groupCount)}
}

// The request has 9.7 MB, and its log entry exceeds 16 MiB.
func TestTxnThatGrowsInTheLogIsReplicated(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-request-bytes=10485760", "--max-txn-ops=4096"}})
	followers := cluster.ListOthers(cluster.WaitForLeader())
	followers[0].Kill()
	client := cluster.NewClient(followers[1])
	_, err := pb.NewKVClient(client.ActiveConnection()).Txn(harness.NewContext(t), buildNestedTxn(1390))
	harness.RequireNoError(t, err)
	_, err = client.Put(harness.NewContext(t), "next", "")
	harness.RequireNoError(t, err)
}

func TestLargestValueIsReplicatedStoredTransferredAndRestored(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{largeRequestFlag, "--max-log-bytes=262144"}})
	waitForCurrentVersion(cluster)
	follower, key, value := cluster.ListOthers(cluster.WaitForLeader())[0], []byte("large"), make([]byte, 32<<20-64)
	rand.Read(value)
	connect := func() pb.KVClient { return pb.NewKVClient(cluster.NewClient(follower).ActiveConnection()) }
	requireValue := func(step string) {
		t.Helper()
		response, err := connect().Range(harness.NewContext(t), &pb.RangeRequest{Key: key}, grpc.MaxCallRecvMsgSize(64<<20))
		if err != nil || len(response.Kvs) != 1 || !bytes.Equal(response.Kvs[0].Value, value) {
			t.Fatalf("the value is wrong after the %s, err=%v", step, err)
		}
	}
	_, err := connect().Put(harness.NewContext(t), &pb.PutRequest{Key: key, Value: value})
	harness.RequireNoError(t, err)
	requireValue("put")
	cluster.Kill()
	cluster.StartMembers(cluster.Members...)
	requireValue("restart")
	harness.RequireNoError(t, follower.Erase())
	cluster.StartMembers(follower)
	cluster.WaitForStatus(follower, "is promoted", func(status harness.Status) bool { return !status.IsLearner })
	requireValue("transfer")

	path := filepath.Join(t.TempDir(), "backup")
	harness.RunCommand(t, cluster.NewEtcdctl("--endpoints="+follower.ClientURL, "snapshot", "save", path))
	for _, member := range cluster.Members {
		harness.RequireNoError(t, member.Erase())
		harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", path, "--data-dir="+member.DataDirectory))
	}
	cluster.StartMembers(cluster.Members...)
	requireValue("restore")
}

func TestErasedMemberCatchesUpWithLongKeys(t *testing.T) {
	const keyCount = 150
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{"--max-log-bytes=4194304"}})
	erased := cluster.ListOthers(cluster.WaitForLeader())[0]
	harness.RequireNoError(t, erased.Erase())
	client := cluster.NewClient(cluster.ListOthers(erased)...)
	for number := range keyCount {
		_, err := client.Put(harness.NewContext(t), fmt.Sprintf("long/%03d", number)+strings.Repeat("k", 1<<20), "")
		harness.RequireNoError(t, err)
	}
	startWithoutWaiting(t, erased)
	harness.WaitUntil(t, "the import ends", func() bool {
		_, err := client.Put(harness.NewContext(t), "short", "")
		return err == nil && cluster.CountInLog(erased, importLogText) > 0
	})
	cluster.WaitForMembers(erased)
	response, err := cluster.NewClient(erased).Get(harness.NewContext(t), "long/", clientv3.WithPrefix(), clientv3.WithCountOnly())
	harness.RequireNoError(t, err)
	if response.Count != keyCount {
		t.Fatalf("the wiped member has %d keys, expected %d", response.Count, keyCount)
	}
}

func TestSingleMemberServesUntilAnAddedVoterHasTheData(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{})
	initialMember := cluster.Members[0]
	added, err := cluster.NewMember()
	harness.RequireNoError(t, err)
	output := harness.RunCommand(t, cluster.NewEtcdctl("--endpoints="+initialMember.ClientURL, "member", "add", added.Name, "--peer-urls="+added.PeerURL))
	added.InitialCluster = regexp.MustCompile(`ETCD_INITIAL_CLUSTER="(\S+)"`).FindStringSubmatch(output)[1]
	_, err = cluster.NewClient(initialMember).Put(harness.NewContext(t), "key", "")
	harness.RequireNoError(t, err)
	cluster.StartMembers(added)
	cluster.WaitForStatus(added, "becomes a voter", func(status harness.Status) bool { return !status.IsLearner && status.Revision == 2 })
}

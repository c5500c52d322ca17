package auth_test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

var noComparisonPattern = regexp.MustCompile(`(?m)^steadykv_auth_bcrypt_comparisons_total 0$`)

// logInWithProof logs in twice as clientv3 does, and returns a context with the second token.
func logInWithProof(t *testing.T, cluster *harness.Cluster) context.Context {
	conn := connect(t, cluster, 0)
	ctx := metadata.AppendToOutgoingContext(logIn(t, conn, "agent"), rpctypes.MetadataClientAPIVersionKey, "3.6")
	response, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: "agent", Password: password})
	harness.RequireNoError(t, err)
	return metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, response.Token)
}

// expectBcrypt logs in on a member that has had no login since its start.
func expectBcrypt(ctx context.Context, t *testing.T, cluster *harness.Cluster, member *harness.Member, expected bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	expectError(t, nil, invoke(ctx, connect(t, cluster, member.Index), "Auth/Authenticate", &pb.AuthenticateRequest{Name: "agent", Password: password}))
	if usedBcrypt := !noComparisonPattern.Match(cluster.GetHTTP(member, "/metrics")); usedBcrypt != expected {
		t.Errorf("%s: usedBcrypt=%t, expected %t", member.Name, usedBcrypt, expected)
	}
}

// waitForProofKeys waits until the host record directory of each member has keyCount keys.
func waitForProofKeys(t *testing.T, members []*harness.Member, keyCount int64) {
	for _, member := range members {
		harness.WaitUntil(t, member.Name+" stores the keys of login proofs", func() bool {
			paths, _ := filepath.Glob(filepath.Join(member.HostRecordDirectory, "login-keys-*[0-9a-f]"))
			if len(paths) == 0 {
				return false
			}
			info, err := os.Stat(paths[0])
			return err == nil && info.Size() >= 1+32*keyCount
		})
	}
}

func TestLoginProofOutlastsARebootButNeedsMoreThanTheDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	ctx := logInWithProof(t, cluster)
	waitForProofKeys(t, cluster.Members, 3)
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.DeleteMarkers(member)
	}
	// This member must get the keys from its peers.
	cluster.ReinstallMachine(cluster.Members[0])
	cluster.StartMembers(cluster.Members...)
	waitForProofKeys(t, cluster.Members, 4)
	for _, member := range cluster.Members {
		expectBcrypt(ctx, t, cluster, member, false)
	}

	// These members are copies of the data directories on other machines.
	cluster.Kill()
	for _, member := range cluster.Members {
		cluster.ReinstallMachine(member)
	}
	cluster.StartMembers(cluster.Members...)
	for _, member := range cluster.Members {
		expectBcrypt(ctx, t, cluster, member, true)
	}
}

// The default of --host-record-dir is in the home directory, which is often the data directory of a service user.
func TestProofKeysAreNotStoredInTheDataDirectory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{ConfigureMember: func(member *harness.Member) {
		member.HostRecordDirectory = filepath.Join(member.DataDirectory, ".local", "state", "steadykv")
	}})
	member := cluster.Members[0]
	ctx := logInWithProof(t, cluster)
	harness.WaitUntil(t, "the member has tried to store the keys", func() bool {
		if paths := harness.ListHostRecords(member, "login-keys"); len(paths) > 0 {
			t.Fatalf("the data directory has %q", paths)
		}
		return cluster.CountInLog(member, "is inside the data directory") > 0
	})
	// The copy in --marker-dir remains.
	member.Kill()
	cluster.StartMembers(member)
	expectBcrypt(ctx, t, cluster, member, false)
}

// In a rolling update of containers without a mount, the next member's clients arrive as soon as this one is ready.
func TestRecreatedMemberChecksItsFirstLoginWithoutBcrypt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{MemberCount: 3})
	waitForProofKeys(t, cluster.Members, 3)
	ctx, recreated := logInWithProof(t, cluster), cluster.Members[1]
	harness.RequireNoError(t, recreated.Terminate(harness.Timeout))
	cluster.ReinstallMachine(recreated)
	cluster.StartMembers(recreated)
	expectBcrypt(ctx, t, cluster, recreated, false)
}

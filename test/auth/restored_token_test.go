package auth_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

func TestPasswordChangeAfterRestoreWithoutBumpInvalidatesJWTOfAnotherIssuer(t *testing.T) {
	t.Parallel()
	key, keyPath, backupPath := []byte("shared with the issuer"), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "backup.db")
	harness.RequireNoError(t, os.WriteFile(keyPath, key, 0o600))
	cluster := startCluster(t, harness.NewFaultOptions(1, "--auth-token=jwt,sign-method=HS256,priv-key="+keyPath))
	member, conn := cluster.Members[0], connect(t, cluster, 0)
	issueToken := func() context.Context {
		status, err := pb.NewAuthClient(conn).AuthStatus(logIn(t, conn, "root"), &pb.AuthStatusRequest{})
		harness.RequireNoError(t, err)
		encode, signer := base64.RawURLEncoding.EncodeToString, hmac.New(sha256.New, key)
		body := encode([]byte(`{"alg":"HS256"}`)) + "." + encode(fmt.Appendf(nil, `{"username":"root","revision":%d}`, status.AuthRevision))
		signer.Write([]byte(body))
		return metadata.AppendToOutgoingContext(harness.NewContext(t), rpctypes.TokenFieldNameGRPC, body+"."+encode(signer.Sum(nil)))
	}
	harness.RunCommand(t, cluster.NewEtcdctl("--user=root:"+password, "snapshot", "save", backupPath))
	for _, hasPowerLoss := range []bool{false, false, true} {
		if hasPowerLoss {
			// The jump that follows must not put the auth revision ahead of the clock.
			member.Kill()
			cluster.DeleteMarkers(member)
			cluster.StartMembers(member)
			conn = connect(t, cluster, 0)
		}
		// The backup lacks these auth revisions.
		for _, role := range []string{"first", "second"} {
			expectError(t, nil, invoke(logIn(t, conn, "root"), conn, "Auth/RoleAdd", &pb.AuthRoleAddRequest{Name: role}))
		}
		ctx := issueToken()
		member.Kill()
		harness.RequireNoError(t, member.Erase())
		harness.RunCommand(t, exec.Command(member.Binary, "snapshot", "restore", backupPath, "--data-dir", member.DataDirectory, "--bump-revision=0"))
		cluster.StartMembers(member)
		conn = connect(t, cluster, 0)
		expectError(t, nil, invoke(ctx, conn, "Auth/UserChangePassword", &pb.AuthUserChangePasswordRequest{Name: "root", Password: password}))
		expectError(t, rpctypes.ErrGRPCInvalidAuthToken, invoke(ctx, conn, "KV/Range", readSecret))
		expectError(t, nil, invoke(issueToken(), conn, "KV/Range", readSecret))
	}
}

package auth_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

func TestWaitingLockOnProxyOutlastsJWTOfAnotherIssuer(t *testing.T) {
	t.Parallel()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	harness.RequireNoError(t, err)
	encodedKey, err := x509.MarshalPKIXPublicKey(publicKey)
	harness.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "key")
	harness.RequireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encodedKey}), 0o600))
	issueToken := func(lifetime time.Duration) string {
		encode := base64.RawURLEncoding.EncodeToString
		body := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(fmt.Appendf(nil, `{"username":"root","revision":1000,"exp":%d}`, time.Now().Add(lifetime).Unix()))
		return body + "." + encode(ed25519.Sign(privateKey, []byte(body)))
	}
	cluster := startCluster(t, harness.NewFaultOptions(3, "--auth-token=jwt,sign-method=EdDSA,pub-key="+path))
	root, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints(), Token: issueToken(time.Hour), Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	defer root.Close()
	_, err = root.Put(harness.NewContext(t), "lock/holder", "")
	harness.RequireNoError(t, err)
	conn, result := cluster.NewClient(cluster.StartProxy()).ActiveConnection(), make(chan error, 1)
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), rpctypes.TokenFieldNameGRPC, issueToken(10*time.Second))
	go func() { result <- acquireLock(ctx, conn, firstWaiterLease) }()
	waitForLockKeys(t, root, 2)
	time.Sleep(2 * expiryDelay)
	// Another process must verify the lock token.
	for _, member := range cluster.Members {
		restartMembers(t, cluster, []*harness.Member{member}, false)
	}
	_, err = root.Delete(harness.NewContext(t), "lock/holder")
	harness.RequireNoError(t, err)
	if err := <-result; err != nil {
		t.Errorf("the waiting Lock failed: %v", err)
	}
}

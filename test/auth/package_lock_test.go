package auth_test

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/test/harness"
)

func TestWaitingLockInThePackageOutlastsItsJWT(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.NewFaultOptions(1, formatJWTFlag(t)))
	client, err := failover.New(clientv3.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS, Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	defer client.Close()
	expectLockAfterExpiry(t, cluster, client.ActiveConnection())
}

package kubernetes

import (
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// kubeadm gives each API server only the member on its own machine.
func TestAPIServerWithOneEndpointOutlastsACatchUp(t *testing.T) {
	harness.FindProgram(t, "kube-apiserver", installationHint)
	options := harness.NewFaultOptions(3)
	options.Authority = testcert.NewAuthority(t)
	cluster := harness.StartCluster(t, options)
	follower := cluster.ListOthers(cluster.WaitForLeader())[0]
	server, writer := startAPIServer(t, options.Authority, []string{follower.ClientURL}), cluster.NewClient(cluster.ListOthers(follower)...)
	cluster.SetFault(follower, harness.NewIsolation())
	cluster.WaitForStatus(follower, "is unavailable", func(status harness.Status) bool { return status.Mode == "unavailable" })

	var requests errgroup.Group
	for method, body := range map[string]string{http.MethodGet: "", http.MethodPost: `{"metadata":{"name":"created"}}`} {
		requests.Go(func() error {
			_, err := server.request(t.Context(), method, "/api/v1/namespaces/kube-system/secrets", []byte(body))
			return err
		})
	}
	for range 16 {
		_, err := writer.Put(harness.NewContext(t), "large", harness.NewRandomValue(256<<10))
		harness.RequireNoError(t, err)
	}
	// clientv3's 100 attempts last less than this if each is redirected at once.
	time.Sleep(4 * time.Second)
	cluster.SetFault(follower, harness.Fault{})
	harness.RequireNoError(t, requests.Wait())
}

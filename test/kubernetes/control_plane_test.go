package kubernetes

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

const deploymentManifest = `
apiVersion: apps/v1
kind: Deployment
metadata: {name: web, namespace: test}
spec:
  selector: {matchLabels: {app: web}}
  template:
    metadata: {labels: {app: web}}
    spec: {containers: [{name: web, image: web}]}
`

// Metrics of the API server. A consistent list comes from the cache only if the store answers progress requests.
var (
	storeFailurePattern = regexp.MustCompile(`(?m)^etcd_request_errors_total\{.*\} [1-9].*$`)
	cachedListPattern   = regexp.MustCompile(`(?m)^apiserver_watch_cache_consistent_read_total\{fallback="false",.*resource="configmaps",success="true"\} [1-9]`)
)

// startKubeadmCluster starts five members with mutual TLS and the flags that kubeadm adds.
func startKubeadmCluster(t *testing.T, authority *testcert.Certificate) *harness.Cluster {
	var metricsURLs []string
	cluster := harness.StartCluster(t, harness.Options{
		MemberCount: 5, Authority: authority,
		Arguments: []string{"--snapshot-count=10000", "--watch-progress-notify-interval=5s", "--feature-gates=InitialCorruptCheck=true"},
		ConfigureMember: func(member *harness.Member) {
			metricsURLs = append(metricsURLs, fmt.Sprint("http://127.0.0.1:", reserveLoopbackPort(t)))
			member.Arguments = append(member.Arguments, "--listen-metrics-urls="+metricsURLs[member.Index])
		},
	})
	for _, url := range metricsURLs {
		for _, probe := range []string{"/livez", "/readyz"} {
			harness.WaitUntil(t, url+probe+" passes", func() bool {
				_, err := localcluster.SendRequest(t.Context(), http.DefaultClient, http.MethodGet, url+probe, nil)
				return err == nil
			})
		}
	}
	return cluster
}

// TestControlPlaneFailsNoRequestWhileLeaderDiskStalls runs an API server with all
// endpoints, and one with only the leader's, as in kubeadm's stacked layout.
func TestControlPlaneFailsNoRequestWhileLeaderDiskStalls(t *testing.T) {
	harness.FindProgram(t, "kube-apiserver", installationHint)
	harness.FindProgram(t, "kubectl", installationHint)
	authority := testcert.NewAuthority(t)
	cluster := startKubeadmCluster(t, authority)
	external := startAPIServer(t, authority, cluster.Endpoints())
	localMember := cluster.WaitForLeader()
	stacked := startAPIServer(t, authority, []string{localMember.ClientURL})
	external.requireKubectlOutput("namespace/test created", "", "create", "namespace", "test")
	load := startTraffic(t, external, stacked)
	load.waitForCycles(5, 0)

	for round, fault := range []vfs.DiskFault{
		{Hang: true},
		{StallDuration: time.Second, StallPeriod: 2 * time.Second},
		{SyncDelay: 300 * time.Millisecond},
	} {
		leader := cluster.WaitForLeader()
		t.Logf("fault %+v on the leader %s; the stacked API server uses %s", fault, leader.Name, localMember.Name)
		cluster.SetFault(leader, harness.Fault{Disk: fault})
		stacked.requireKubectlOutput("deployment.apps/web created", deploymentManifest, "apply", "--filename=-")
		external.requireKubectlOutput("scaled", "", "--namespace=test", "scale", "deployment/web", fmt.Sprint("--replicas=", round+2))
		stacked.requireKubectlOutput(fmt.Sprint("0/", round+2), "", "--namespace=test", "get", "deployments")
		external.requireKubectlOutput("clusterrole.rbac.authorization.k8s.io/view\n", "", "get", "clusterroles", "--chunk-size=7", "--output=name")
		external.requireKubectlOutput("deleted", "", "--namespace=test", "delete", "deployment/web")
		stacked.requireKubectlOutput("[+]etcd ok", "", "get", "--raw=/readyz?verbose")
		load.waitForCycles(20, 4*time.Second)
		cluster.SetFault(leader, harness.Fault{})
	}

	client := cluster.NewClient()
	harness.WaitUntil(t, "an API server compacts the history", func() bool {
		_, err := client.Get(t.Context(), "key", clientv3.WithRev(1))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
	load.stop()
	external.checkStoreMetrics()
	stacked.checkStoreMetrics()
}

func (s *apiServer) checkStoreMetrics() {
	metrics, err := s.request(s.t.Context(), http.MethodGet, "/metrics", nil)
	harness.RequireNoError(s.t, err)
	if failures := storeFailurePattern.FindAll(metrics, -1); failures != nil {
		s.t.Errorf("the API server at %s reports failures: %s", s.url, failures)
	}
	if !cachedListPattern.Match(metrics) {
		s.t.Errorf("the API server at %s served no consistent list from its cache", s.url)
	}
}

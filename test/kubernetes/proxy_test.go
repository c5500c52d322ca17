package kubernetes

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

var isFullProxyRun = flag.Bool("full-proxy", false, "run the whole storage suite through a proxy too, and hang each member for 45 s with Kubernetes' default timeouts")

// defaultProxyCases are the cases of the storage suite that always run through a proxy too.
var defaultProxyCases = []string{"GuaranteedUpdate", "List", "ProgressNotify", "WatchFromZero"}

const kubeconfigFormat = `
apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: test}}]
clusters: [{name: test, cluster: {server: %q, certificate-authority: %q}}]
users: [{name: test, user: {token: %q}}]
`

// leaderLock is the Lease object of a component's leader election.
type leaderLock struct {
	Spec struct{ HolderIdentity, AcquireTime, RenewTime string }
}

func (s *apiServer) readLeaderLock(component string) (lock leaderLock) {
	// Unlike a read of one object, a list of none does not count as a failed store request.
	body, err := s.request(s.t.Context(), http.MethodGet, "/apis/coordination.k8s.io/v1/namespaces/kube-system/leases?fieldSelector=metadata.name="+component, nil)
	harness.RequireNoError(s.t, err)
	var list struct{ Items []leaderLock }
	harness.RequireNoError(s.t, json.Unmarshal(body, &list))
	if len(list.Items) > 0 {
		lock = list.Items[0]
	}
	return lock
}

func (s *apiServer) writeKubeconfig() (path string) {
	path = filepath.Join(s.t.TempDir(), "kubeconfig")
	harness.RequireNoError(s.t, os.WriteFile(path, fmt.Appendf(nil, kubeconfigFormat, s.url, s.authority.CertFile, s.token), 0o600))
	return path
}

// startElectedComponent returns a function that waits for the next renewal of the component's first lock.
func (s *apiServer) startElectedComponent(component string, arguments ...string) (requireRenewal func()) {
	running := startComponent(s.t, component, append(arguments, "--kubeconfig="+s.writeKubeconfig(), "--secure-port=0")...)
	waitForRenewal := func(previous leaderLock) (current leaderLock) {
		harness.WaitUntil(s.t, component+" renews its lock", func() bool {
			harness.RequireNoError(s.t, context.Cause(running)) // It exits when it loses the lock.
			current = s.readLeaderLock(component)
			return current != previous
		})
		return current
	}
	first := waitForRenewal(leaderLock{}).Spec
	return func() {
		if last := waitForRenewal(s.readLeaderLock(component)).Spec; last.HolderIdentity != first.HolderIdentity || last.AcquireTime != first.AcquireTime {
			s.t.Fatalf("the lock of %s changed from %+v to %+v", component, first, last)
		}
	}
}

func TestControlPlaneBehindProxyKeepsLocksWhileEachMemberHangs(t *testing.T) {
	harness.FindProgram(t, "kube-apiserver", installationHint)
	// A hang also lasts until requests and renewals have succeeded.
	hangDuration, electionFlags := time.Second, []string{"--leader-elect-retry-period=250ms"}
	if *isFullProxyRun {
		hangDuration, electionFlags = 45*time.Second, nil
	}
	authority := testcert.NewAuthority(t)
	cluster := startKubeadmCluster(t, authority)
	server := startAPIServer(t, authority, []string{cluster.StartProxy("--client-cert-allowed-cn=kube-apiserver,root").ClientURL})
	server.requireKubectlOutput("namespace/test created", "", "create", "namespace", "test")
	requireSchedulerRenewal := server.startElectedComponent("kube-scheduler", electionFlags...)
	requireManagerRenewal := server.startElectedComponent("kube-controller-manager", append(electionFlags, "--flex-volume-plugin-dir="+server.directory)...)
	load := startTraffic(t, server)
	load.waitForCycles(5, 0)
	for _, member := range cluster.Members {
		t.Logf("%s hangs; the leader is %s", member.Name, cluster.WaitForLeader().Name)
		harness.RequireNoError(t, member.Pause())
		load.waitForCycles(10, hangDuration)
		requireSchedulerRenewal()
		requireManagerRenewal()
		_, err := server.request(t.Context(), http.MethodGet, "/readyz", nil)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, member.Resume())
	}
	load.stop()
	server.checkStoreMetrics()
}

package kubernetes

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	appsv1 "k8s.io/api/apps/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

const (
	releaseName  = "steadykv"
	memberDomain = releaseName + "-members." + chartNamespace + ".svc.cluster.local"
	helmHint     = "install kubernetes-helm from conda-forge, as .ci/run does"
)

// release is the Helm chart on a real API server, with the real StatefulSet and disruption controllers.
type release struct {
	*processKubelet
	kubeconfigPath string
	clientConfig   clientv3.Config
	// keyCount is the number of acknowledged puts.
	keyCount int64
	// rolloutTimeout, unless 0, replaces harness.Timeout in waitForPods.
	rolloutTimeout time.Duration
}

// runWithControlPlane calls run with a namespace that enforces the restricted Pod Security Standard.
func runWithControlPlane(t *testing.T, run func(*release)) {
	harness.FindProgram(t, "helm", helmHint)
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() {
		createPodNetwork(t)
		authority := testcert.NewAuthority(t)
		server := startAPIServerAt(t, bridgeAddress, authority, harness.StartCluster(t, harness.Options{Authority: authority}).Endpoints(),
			"--enable-admission-plugins=OwnerReferencesPermissionEnforcement")
		kubeconfigPath := server.writeKubeconfig()
		startComponent(t, "kube-controller-manager", "--kubeconfig="+kubeconfigPath, "--leader-elect=false", "--secure-port=0", "--controllers=statefulset,disruption")
		server.requireKubectlOutput("created", "", "create", "namespace", chartNamespace)
		server.requireKubectlOutput("labeled", "", "label", "namespace", chartNamespace, "pod-security.kubernetes.io/enforce=restricted")
		run(&release{processKubelet: startKubelet(server), kubeconfigPath: kubeconfigPath, clientConfig: clientv3.Config{Logger: zap.NewNop()}})
	})
}

func (r *release) upgradeChart(arguments ...string) {
	r.runHelm(append([]string{"upgrade", "--install", "--reuse-values", releaseName, "../../deploy/helm/steadykv"}, arguments...)...)
}

func (r *release) rollBackChart(revision int) {
	r.runHelm("rollback", releaseName, fmt.Sprint(revision))
}

func (r *release) runHelm(arguments ...string) {
	command := exec.CommandContext(harness.NewContext(r.t), harness.FindProgram(r.t, "helm", helmHint), "--namespace="+chartNamespace, "--kubeconfig="+r.kubeconfigPath)
	command.Args, command.Env = append(command.Args, arguments...), []string{"HOME=" + r.stateDirectory}
	harness.RunCommand(r.t, command)
}

func (r *release) runKubectl(expected string, arguments ...string) {
	r.requireKubectlOutput(expected, "", append([]string{"--namespace=" + chartNamespace}, arguments...)...)
}

func (r *release) scaleWithKubectl(replicaCount int) {
	r.runKubectl("scaled", "scale", "statefulset/"+releaseName, fmt.Sprint("--replicas=", replicaCount))
}

func (r *release) newClient(endpoints ...string) *clientv3.Client {
	config := r.clientConfig
	config.Endpoints = endpoints
	client, err := clientv3.New(config)
	harness.RequireNoError(r.t, err)
	return client
}

func (r *release) waitForPods(replicaCount int) {
	err := wait.Until(r.t.Context(), cmp.Or(r.rolloutTimeout, harness.Timeout), fmt.Sprint(replicaCount, " pods are updated and available"), func() bool {
		var set appsv1.StatefulSet
		harness.RequireNoError(r.t, r.exchangeJSON(http.MethodGet, "/apis/apps/v1/namespaces/"+chartNamespace+"/statefulsets/"+releaseName, nil, &set))
		counts := []int32{set.Status.Replicas, set.Status.UpdatedReplicas, set.Status.AvailableReplicas, int32(len(r.listReadyAddresses()))}
		return set.Status.ObservedGeneration == set.Generation && slices.Equal(slices.Compact(counts), []int32{int32(replicaCount)})
	})
	harness.RequireNoError(r.t, err)
}

// requireCluster waits for replicaCount pods, and requires that they are the only members and that each has every key.
func (r *release) requireCluster(replicaCount int) {
	r.waitForPods(replicaCount)
	for _, address := range r.listReadyAddresses() {
		client, ctx := r.newClient(address), harness.NewContext(r.t)
		harness.WaitUntil(r.t, fmt.Sprint(address, " lists ", replicaCount, " voters"), func() bool {
			listed, err := client.MemberList(ctx)
			harness.RequireNoError(r.t, err)
			voterCount := 0
			for _, member := range listed.Members {
				if !member.IsLearner {
					voterCount++
				}
			}
			return len(listed.Members) == replicaCount && voterCount == replicaCount
		})
		response, err := client.Get(ctx, "key/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		harness.RequireNoError(r.t, err)
		if response.Count != r.keyCount {
			r.t.Fatalf("%s has %d keys, expected %d", address, response.Count, r.keyCount)
		}
		harness.RequireNoError(r.t, client.Close())
	}
}

// changeUnderLoad requires that no put to the ready pods fails from change until replicaCount pods are available.
func (r *release) changeUnderLoad(description string, replicaCount int, change func()) {
	startTime, client := time.Now(), r.newClient(r.listReadyAddresses()...)
	defer client.Close()
	writing, stopWriting := context.WithCancel(r.t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWriting()
	var longestPut time.Duration
	writer.Go(func() {
		for wait.Sleep(writing, 20*time.Millisecond) == nil {
			if addresses := r.listReadyAddresses(); len(addresses) > 0 && !slices.Equal(addresses, client.Endpoints()) {
				client.SetEndpoints(addresses...)
			}
			putTime := time.Now()
			if _, err := client.Put(harness.NewContext(r.t), fmt.Sprint("key/", r.keyCount), "value"); err != nil {
				r.t.Errorf("%s: put %d: %v", description, r.keyCount, err)
				return
			}
			r.keyCount, longestPut = r.keyCount+1, max(longestPut, time.Since(putTime))
		}
	})
	change()
	r.waitForPods(replicaCount)
	stopWriting()
	writer.Wait()
	r.requireCluster(replicaCount)
	r.t.Logf("%s took %v, and the longest put %v", description, time.Since(startTime).Round(time.Second), longestPut.Round(time.Millisecond))
}

func (r *release) evictPod(ordinal int) error {
	name := fmt.Sprint(releaseName, "-", ordinal)
	eviction := policyv1.Eviction{TypeMeta: metav1.TypeMeta{APIVersion: "policy/v1", Kind: "Eviction"}, ObjectMeta: metav1.ObjectMeta{Name: name}}
	return r.exchangeJSON(http.MethodPost, namespacePath+"/pods/"+name+"/eviction", eviction, nil)
}

func (r *release) waitForReadyCount(count int) {
	harness.WaitUntil(r.t, fmt.Sprint(count, " pods are ready"), func() bool { return len(r.listReadyAddresses()) == count })
}

func TestChartScalesUpAndDown(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=1")
		r.requireCluster(1)
		for _, replicaCount := range []int{3, 5} {
			r.changeUnderLoad(fmt.Sprint("helm upgrade to ", replicaCount), replicaCount, func() { r.upgradeChart(fmt.Sprint("--set=replicas=", replicaCount)) })
		}
		// The last step reuses the volumes of removed members.
		for _, replicaCount := range []int{3, 1, 5} {
			r.changeUnderLoad(fmt.Sprint("kubectl scale to ", replicaCount), replicaCount, func() { r.scaleWithKubectl(replicaCount) })
		}
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		r.scaleWithKubectl(5)
		r.requireCluster(5)
	})
}

func TestChartScalesAroundPendingPods(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.setPendingPrefix(releaseName + "-3")
		r.upgradeChart("--set=replicas=4")
		r.runKubectl("", "wait", "--for=create", "pod/"+releaseName+"-3")
		time.Sleep(3 * time.Second) // The other pods start to wait for it.
		r.scaleWithKubectl(3)
		r.requireCluster(3)

		r.setPendingPrefix(releaseName + "-2")
		r.runKubectl("deleted", "delete", "pod", releaseName+"-2", "--force")
		r.waitForReadyCount(2)
		r.changeUnderLoad("the removal of a pending pod", 2, func() { r.scaleWithKubectl(2) })
		r.setPendingPrefix("")
		r.changeUnderLoad("the return of that pod", 3, func() { r.scaleWithKubectl(3) })
	})
}

func TestChartGrowsWhileItsOnlyPodIsReplaced(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=1")
		r.requireCluster(1)
		r.changeUnderLoad("an idle period", 1, func() { time.Sleep(time.Second) })
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		r.scaleWithKubectl(3)
		r.requireCluster(3)
	})
}

func TestChartContinuesFromTheFirstVolume(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=3")
		r.requireCluster(3)
		r.changeUnderLoad("an idle period", 3, func() { time.Sleep(time.Second) })
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		for _, ordinal := range []int{1, 2} {
			harness.RequireNoError(t, os.RemoveAll(r.getClaimDirectory(fmt.Sprintf("data-%s-%d", releaseName, ordinal))))
		}
		r.upgradeChart("--force-conflicts", "--set=replicas=1", "--set=extraArgs={--force-new-cluster}")
		r.requireCluster(1)
		r.upgradeChart("--set-json=extraArgs=[]")
		r.requireCluster(1)
		r.changeUnderLoad("growth", 3, func() { r.upgradeChart("--set=replicas=3") })
	})
}

func TestChartRollsOutAndEvictsWithTLSAndAuth(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		// Only the test's client, which has no DNS, needs the addresses.
		var addresses []string
		for hostNumber := range 20 {
			addresses = append(addresses, fmt.Sprint("10.213.0.", hostNumber))
		}
		for name, hosts := range map[string][]string{"client": addresses, "peer": nil} {
			identity := r.authority.Issue(t, name, append(hosts, "*."+memberDomain)...)
			r.runKubectl("created", "create", "secret", "generic", name,
				"--from-file=tls.crt="+identity.CertFile, "--from-file=tls.key="+identity.KeyFile, "--from-file=ca.crt="+r.authority.CertFile)
		}
		r.runKubectl("created", "create", "secret", "generic", "root", "--from-literal=password=secret")
		r.clientConfig.TLS = r.authority.NewClientConfig(r.authority.Issue(t, "root"))
		r.clientConfig.TLS.ServerName = ""
		r.upgradeChart("--set=replicas=3,tls.clientSecret=client,tls.peerSecret=peer,rootPasswordSecret=root")
		r.requireCluster(3)
		r.enableAuth()

		r.changeUnderLoad("a rollout", 3, func() { r.upgradeChart("--set=extraArgs={--feature-gates=LeaseCheckpoint=true}") })
		r.changeUnderLoad("an eviction with a lost volume", 3, func() {
			r.setPendingPrefix(releaseName + "-0")
			harness.WaitUntil(t, "the budget allows an eviction", func() bool { return r.evictPod(0) == nil })
			if err := r.evictPod(1); err == nil || !strings.Contains(err.Error(), "disruption budget") {
				t.Errorf("a second eviction has the error %v, expected a refusal by the disruption budget", err)
			}
			r.runKubectl("condition met", "wait", "--for=jsonpath={.status.phase}=Pending", "pod/"+releaseName+"-0")
			harness.RequireNoError(t, os.RemoveAll(filepath.Join(r.getClaimDirectory("data-"+releaseName+"-0"), "member")))
			r.setPendingPrefix("")
		})
		r.changeUnderLoad("growth with auth", 4, func() { r.upgradeChart("--set=replicas=4") })
	})
}

func (r *release) enableAuth() {
	client, ctx := r.newClient(r.listReadyAddresses()...), harness.NewContext(r.t)
	defer client.Close()
	_, err := client.UserAdd(ctx, "root", "secret")
	harness.RequireNoError(r.t, err)
	_, err = client.UserGrantRole(ctx, "root", "root")
	harness.RequireNoError(r.t, err)
	_, err = client.AuthEnable(ctx)
	harness.RequireNoError(r.t, err)
}

// deleteClaim removes the finalizer too, because its controller does not run.
func (r *release) deleteClaim(ordinal int) {
	name := fmt.Sprintf("data-%s-%d", releaseName, ordinal)
	r.runKubectl("patched", "patch", "pvc", name, "--type=merge", `--patch={"metadata":{"finalizers":null}}`)
	r.runKubectl("deleted", "delete", "pvc", name)
	harness.RequireNoError(r.t, os.RemoveAll(r.getClaimDirectory(name)))
}

func TestChartFoundsNoClusterBesideOlderClaims(t *testing.T) {
	testLossOfFirstVolume(t, func(r *release) { r.deleteClaim(0) })
}

func TestChartFoundsNoClusterOnEmptiedVolume(t *testing.T) {
	testLossOfFirstVolume(t, func(r *release) {
		harness.RequireNoError(r.t, os.RemoveAll(r.getClaimDirectory("data-"+releaseName+"-0")))
		r.runKubectl("patched", "patch", "pvc", "data-"+releaseName+"-1", "data-"+releaseName+"-2", "--type=merge", `--patch={"metadata":{"labels":null}}`)
	})
}

func testLossOfFirstVolume(t *testing.T, loseVolume func(*release)) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=3")
		r.requireCluster(3)
		r.changeUnderLoad("an idle period", 3, func() { time.Sleep(time.Second) })
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		loseVolume(r)
		r.scaleWithKubectl(1)
		time.Sleep(5 * time.Second) // A new cluster would be ready.
		if addresses := r.listReadyAddresses(); len(addresses) > 0 {
			t.Fatalf("the empty pod at %s is ready", addresses)
		}
		r.scaleWithKubectl(3)
		r.acceptUnverifiedDisks()
		r.requireCluster(3)
	})
}

// acceptUnverifiedDisks follows the runbook for new pods beside a lost volume.
func (r *release) acceptUnverifiedDisks() {
	harness.WaitUntil(r.t, "accept-unverified-disks succeeds", func() bool {
		r.mutex.Lock()
		var endpoints []string // The pods' names do not resolve here.
		for _, address := range r.addresses {
			if address != "" {
				endpoints = append(endpoints, address+":2379")
			}
		}
		r.mutex.Unlock()
		if len(endpoints) == 0 {
			return false
		}
		return exec.CommandContext(r.t.Context(), r.program, "member", "accept-unverified-disks", "--endpoints="+strings.Join(endpoints, ",")).Run() == nil
	})
}

func TestChartGrowsFromZeroOntoTheClaimsOfRemovedMembers(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=2")
		r.requireCluster(2)
		for range 2 {
			r.scaleWithKubectl(1)
			r.requireCluster(1)
			r.scaleWithKubectl(0)
			r.waitForPods(0)
		}
		r.scaleWithKubectl(2)
		time.Sleep(10 * time.Second) // A start takes 2 s.
		if len(r.listReadyAddresses()) == 0 {
			t.Fatal("no pod is ready")
		}
		r.requireCluster(2)
	})
}

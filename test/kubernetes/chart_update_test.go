package kubernetes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

// The controller deletes the highest pod, although the lowest is down.
func TestChartUpdateTakesNoPodThatTheQuorumNeeds(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=3")
		r.requireCluster(3)
		r.setPendingPrefix(releaseName)
		r.runKubectl("deleted", "delete", "pod", releaseName+"-0", "--force")
		r.waitForReadyCount(2)
		r.runKubectl("restarted", "rollout", "restart", "statefulset/"+releaseName)
		r.waitForReadyCount(1)
		client := r.newClient(r.listReadyAddresses()...)
		defer client.Close()
		requirePuts := func(duration time.Duration) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
				_, err := client.Put(harness.NewContext(t), "probe", "value")
				harness.RequireNoError(t, err)
			}
		}
		requirePuts(6 * time.Second)
		// The terminating pod cannot resolve its own name for a while.
		host := releaseName + "-2." + memberDomain
		r.mutex.Lock()
		address := r.addresses[host]
		r.mutex.Unlock()
		r.setAddress(host, "")
		requirePuts(12 * time.Second)
		r.setAddress(host, address)
		r.setPendingPrefix("")
		r.waitForReadyCount(3)
		r.requireCluster(3)
	})
}

func TestChartUninstallsWhileAPodIsDown(t *testing.T) { testDeletionWhileAPodIsDown(t, "background") }

func TestChartIsDeletedInTheForegroundWhileAPodIsDown(t *testing.T) {
	testDeletionWhileAPodIsDown(t, "foreground")
}

func testDeletionWhileAPodIsDown(t *testing.T, cascade string) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=3")
		r.requireCluster(3)
		r.setPendingPrefix(releaseName)
		r.runKubectl("deleted", "delete", "pod", releaseName+"-0", "--force")
		r.waitForReadyCount(2)
		// The garbage collector does not run.
		r.runKubectl("deleted", "delete", "statefulset", releaseName, "--wait=false", "--cascade="+cascade)
		r.runKubectl("deleted", "delete", "pod", releaseName+"-1", releaseName+"-2", "--timeout=25s")
	})
}

func TestChartStopsAPodThatCannotReachAnother(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=3")
		r.requireCluster(3)
		r.mutex.Lock()
		faulty, other := r.addresses[releaseName+"-2."+memberDomain], r.addresses[releaseName+"-1."+memberDomain]
		r.mutex.Unlock()
		runShell(t, fmt.Sprintf("ip -n pod%s route add blackhole %s", strings.TrimPrefix(faulty, "10.213.0."), other))
		time.Sleep(2 * time.Second) // The pod then reports the other as silent.
		r.runKubectl("deleted", "delete", "pod", releaseName+"-2", "--timeout=25s")
		r.requireCluster(3)
	})
}

func TestChartKeepsThePodThatConnectsTheOthers(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=3")
		r.requireCluster(3)
		r.mutex.Lock()
		first, second := r.addresses[releaseName+"-0."+memberDomain], r.addresses[releaseName+"-1."+memberDomain]
		r.mutex.Unlock()
		changeRoute := func(action string) {
			runShell(t, fmt.Sprintf("ip -n pod%s route %s blackhole %s", strings.TrimPrefix(first, "10.213.0."), action, second))
		}
		changeRoute("add")
		time.Sleep(2 * time.Second) // The probes then report the cut.
		r.setPendingPrefix(releaseName)
		r.runKubectl("deleted", "delete", "pod", releaseName+"-2", "--wait=false")
		client := r.newClient(first+":2379", second+":2379")
		defer client.Close()
		for endTime := time.Now().Add(8 * time.Second); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
			_, err := client.Put(harness.NewContext(t), "probe", "value")
			harness.RequireNoError(t, err)
		}
		r.setPendingPrefix("")
		changeRoute("delete")
		r.waitForReadyCount(3)
		r.requireCluster(3)
	})
}

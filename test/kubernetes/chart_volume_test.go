package kubernetes

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/test/harness"
)

const formationRecordName = releaseName + "-formation"

func (r *release) eraseVolume(ordinal int) {
	harness.RequireNoError(r.t, os.RemoveAll(r.getClaimDirectory(fmt.Sprintf("data-%s-%d", releaseName, ordinal))))
}

// requireNoReadyPod observes the pods for harness.Timeout.
func (r *release) requireNoReadyPod() {
	if wait.Until(r.t.Context(), harness.Timeout, "a pod is ready", func() bool { return len(r.listReadyAddresses()) > 0 }) == nil {
		r.t.Fatalf("the empty pods at %s are ready", r.listReadyAddresses())
	}
}

func (r *release) waitForFormationRecord() {
	harness.WaitUntil(r.t, "the ConfigMap has the annotation", func() bool {
		var record corev1.ConfigMap
		err := r.exchangeJSON(http.MethodGet, namespacePath+"/configmaps/"+formationRecordName, nil, &record)
		return err == nil && record.Annotations["steadykv/has-formed"] != ""
	})
}

func TestChartServesNoEmptyClusterOnItsOnlyVolumeAfterThatWasEmptied(t *testing.T) {
	testLossOfAllVolumes(t, 1, (*release).eraseVolume)
}

func TestChartServesNoEmptyClusterAfterAllClaimsWereDeleted(t *testing.T) {
	testLossOfAllVolumes(t, 3, (*release).deleteClaim)
}

func testLossOfAllVolumes(t *testing.T, replicaCount int, loseVolume func(r *release, ordinal int)) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart(fmt.Sprint("--set=replicas=", replicaCount))
		r.requireCluster(replicaCount)
		r.upgradeChart("--set=replicas=0") // An upgrade must keep the record.
		r.waitForPods(0)
		for ordinal := range replicaCount {
			loseVolume(r, ordinal)
		}
		r.upgradeChart(fmt.Sprint("--set=replicas=", replicaCount))
		r.requireNoReadyPod()
		r.runKubectl("annotated", "annotate", "configmap", formationRecordName, "steadykv/has-formed-")
		r.requireCluster(replicaCount)
	})
}

// This is a test of bug 2331.
func TestChartServesBackupThatWasRestoredIntoItsFirstVolume(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=1")
		r.requireCluster(1)
		r.changeUnderLoad("an idle period", 1, func() { time.Sleep(time.Second) })
		r.waitForFormationRecord()
		backupPath := filepath.Join(t.TempDir(), "backup.db")
		harness.RunCommand(t, exec.Command(r.program, "snapshot", "save", backupPath, "--endpoints="+r.listReadyAddresses()[0]))
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		r.eraseVolume(0)
		podName := releaseName + "-0"
		directory, peerURL := r.getClaimDirectory("data-"+podName), "http://"+podName+"."+memberDomain+":2380"
		harness.RunCommand(t, exec.Command(r.program, "snapshot", "restore", backupPath, "--data-dir="+directory, "--name="+podName,
			"--initial-cluster="+podName+"="+peerURL, "--initial-advertise-peer-urls="+peerURL))
		runShell(t, "chown -R 65532:65532 "+directory)
		r.scaleWithKubectl(1)
		r.requireCluster(1)
	})
}

// This is a test of bug 2332.
func TestRunningPodRewritesFormationRecordAfterItsReplacement(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=1")
		r.waitForFormationRecord()
		r.upgradeChart("--force-replace", "--server-side=false")
		r.waitForFormationRecord()
		r.runKubectl("deleted", "delete", "configmap", formationRecordName)
		r.waitForFormationRecord()
	})
}

// formClusterAndEraseVolume leaves a release with a formation record and no pod.
func (r *release) formClusterAndEraseVolume() {
	r.upgradeChart("--set=replicas=1")
	r.waitForFormationRecord()
	r.upgradeChart("--set=replicas=0")
	r.waitForPods(0)
	r.eraseVolume(0)
}

func TestChartServesNoEmptyClusterAfterAReplacementWithoutPods(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.formClusterAndEraseVolume()
		r.upgradeChart("--set=replicas=1", "--force-replace", "--server-side=false")
		r.requireNoReadyPod()
	})
}

// This is a test of bug 2663.
func TestChartServesNoEmptyClusterAfterItsServiceAccountWasRecreated(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.formClusterAndEraseVolume()
		r.runKubectl("deleted", "delete", "serviceaccount", releaseName)
		r.upgradeChart("--set=replicas=1")
		r.requireNoReadyPod()
	})
}

// This is a test of bug 2663. OwnerReferencesPermissionEnforcement checks the change of the owners.
func TestPodWritesFormationRecordThatHasNoOwner(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.runKubectl("created", "create", "configmap", formationRecordName)
		r.upgradeChart("--set=replicas=1")
		r.waitForFormationRecord()
	})
}

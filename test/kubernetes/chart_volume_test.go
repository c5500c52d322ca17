package kubernetes

import (
	"fmt"
	"os"
	"testing"
	"time"

	"steadykv.example/steadykv/test/harness"
)

func TestChartServesNoEmptyClusterOnItsOnlyVolumeAfterThatWasEmptied(t *testing.T) {
	testLossOfAllVolumes(t, 1, func(r *release, ordinal int) {
		harness.RequireNoError(r.t, os.RemoveAll(r.getClaimDirectory(fmt.Sprintf("data-%s-%d", releaseName, ordinal))))
	})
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
		time.Sleep(8 * time.Second) // A new cluster would be ready.
		if addresses := r.listReadyAddresses(); len(addresses) > 0 {
			t.Fatalf("the empty pods at %s are ready", addresses)
		}
		r.runKubectl("annotated", "annotate", "configmap", releaseName, "steadykv/has-formed-")
		r.requireCluster(replicaCount)
	})
}

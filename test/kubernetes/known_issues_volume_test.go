package kubernetes

import (
	"os"
	"testing"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

// The pod has the files and messages of an installation.
func TestChartServesNoEmptyClusterOnItsOnlyVolumeAfterThatWasEmptied(t *testing.T) {
	knownbug.ExpectFailure(t, 1502, "has 0 keys, expected 1")
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=1")
		r.waitForPods(1)
		client := r.newClient(r.listReadyAddresses()...)
		defer client.Close()
		_, err := client.Put(harness.NewContext(t), "key/0", "")
		harness.RequireNoError(t, err)
		r.keyCount++
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		harness.RequireNoError(t, os.RemoveAll(r.getClaimDirectory("data-"+releaseName+"-0")))
		r.scaleWithKubectl(1)
		if wait.Until(t.Context(), harness.Timeout, "the pod is ready", func() bool { return len(r.listReadyAddresses()) > 0 }) == nil {
			r.requireCluster(1)
		}
	})
}

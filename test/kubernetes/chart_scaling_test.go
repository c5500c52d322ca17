package kubernetes

import (
	"os/exec"
	"strings"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

// Bug 1276: the first pod kept waiting for the pods of the replica count at its start.
func TestFirstPodServesAfterAScaleUpIsUndone(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.upgradeChart("--set=replicas=1")
		r.requireCluster(1)
		r.scaleWithKubectl(0)
		r.waitForPods(0)
		r.setPendingPrefix(releaseName + "-1")
		r.scaleWithKubectl(2)
		harness.WaitUntil(t, "the first pod waits for the second", func() bool {
			r.mutex.Lock()
			address := r.addresses[releaseName+"-0."+memberDomain]
			r.mutex.Unlock()
			if address == "" {
				return false
			}
			output, _ := exec.CommandContext(t.Context(), r.program, "status", "--endpoints="+address+":2379").CombinedOutput()
			return strings.Contains(string(output), "lacks members of --initial-cluster")
		})
		r.scaleWithKubectl(1)
		harness.WaitUntil(t, "the first pod is ready", func() bool { return len(r.listReadyAddresses()) == 1 })
	})
}

package kubernetes

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"steadykv.example/steadykv/test/harness"
)

// schedulerConfigFormat ignores volumes, which nothing provisions here.
const schedulerConfigFormat = `
apiVersion: kubescheduler.config.k8s.io/v1
kind: KubeSchedulerConfiguration
clientConnection: {kubeconfig: %q}
leaderElection: {leaderElect: false}
profiles:
  - plugins: {multiPoint: {disabled: [{name: VolumeBinding}, {name: VolumeZone}, {name: NodeVolumeLimits}]}}
`

func TestChartSpreadsMembersOverZonesAndNodes(t *testing.T) {
	runWithControlPlane(t, func(r *release) {
		r.setPendingPrefix(releaseName)
		zones := map[string]string{}
		for index, zone := range []string{"a", "a", "a", "a", "a", "b", "b", "c"} {
			name := fmt.Sprint("node", index)
			zones[name] = zone
			capacity := corev1.ResourceList{"cpu": resource.MustParse("16"), "memory": resource.MustParse("64Gi"), "pods": resource.MustParse("10")}
			node := corev1.Node{
				ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{corev1.LabelHostname: name, corev1.LabelTopologyZone: zone}},
				Status:     corev1.NodeStatus{Capacity: capacity},
			}
			harness.RequireNoError(t, r.exchangeJSON(http.MethodPost, "/api/v1/nodes", node, nil))
		}
		r.runKubectl("untainted", "taint", "nodes", "--all", corev1.TaintNodeNotReady+"-")
		configPath := filepath.Join(t.TempDir(), "scheduler.yaml")
		harness.RequireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil, schedulerConfigFormat, r.kubeconfigPath), 0o600))
		startComponent(t, "kube-scheduler", "--config="+configPath, "--secure-port=0")
		r.upgradeChart()

		var list corev1.PodList
		harness.WaitUntil(t, "five pods are scheduled", func() bool {
			harness.RequireNoError(t, r.exchangeJSON(http.MethodGet, namespacePath+"/pods?fieldSelector=spec.nodeName!=", nil, &list))
			return len(list.Items) == 5
		})
		zoneCounts, nodes := map[string]int{}, map[string]bool{}
		for _, pod := range list.Items {
			zoneCounts[zones[pod.Spec.NodeName]]++
			nodes[pod.Spec.NodeName] = true
		}
		if len(nodes) != 5 || !slices.Equal(slices.Sorted(maps.Values(zoneCounts)), []int{1, 2, 2}) {
			t.Errorf("the pods are on the nodes %v and in the zones %v, expected five nodes and 2+2+1", nodes, zoneCounts)
		}
	})
}

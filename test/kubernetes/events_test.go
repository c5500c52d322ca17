package kubernetes

import (
	"net/http"
	"slices"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func TestEventsExpireDespiteHandoffsOnlyWithLeaseCheckpoints(t *testing.T) {
	const eventsPath, handoffInterval, handoffCount = "/api/v1/namespaces/test/events", 8 * time.Second, 4
	for gate, expectedCount := range map[string]int{"LeaseCheckpoint=true": 0, "LeaseCheckpoint=false": 1} {
		t.Run(gate, func(t *testing.T) {
			t.Parallel()
			authority := testcert.NewAuthority(t)
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Authority: authority, Arguments: []string{"--feature-gates=" + gate}})
			server := startAPIServerAt(t, "127.0.0.1", authority, cluster.Endpoints(), "--event-ttl=12s")
			server.requireKubectlOutput("created", "", "create", "namespace", "test")
			event := corev1.Event{ObjectMeta: metav1.ObjectMeta{Name: "event"}, InvolvedObject: corev1.ObjectReference{Namespace: "test"}}
			harness.RequireNoError(t, server.exchangeJSON(http.MethodPost, eventsPath, event, nil))
			for range handoffCount {
				time.Sleep(handoffInterval)
				leader := cluster.WaitForLeader()
				_, err := cluster.NewClient(leader).MoveLeader(harness.NewContext(t), cluster.GetMemberID(cluster.ListOthers(leader)[0]))
				harness.RequireNoError(t, err)
			}
			var list corev1.EventList
			harness.RequireNoError(t, server.exchangeJSON(http.MethodGet, eventsPath, nil, &list))
			events := slices.DeleteFunc(list.Items, func(listed corev1.Event) bool { return listed.Name != event.Name })
			if len(events) != expectedCount {
				t.Errorf("%d Events remain, expected %d", len(events), expectedCount)
			}
		})
	}
}

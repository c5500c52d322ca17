package server

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/node/member"
)

// Bug 316.
func TestHungDiskFailsReadyzBesideOtherHungDisks(t *testing.T) {
	t.Parallel()
	members := startCluster(t, 3)
	leader, _ := findLeader(members)
	for _, m := range members {
		m.setFaults(api.Faults{Disk: vfs.DiskFault{Hang: true}})
		defer m.setFaults(api.Faults{})
	}
	client := newClient(leader)
	go func() { _, _ = client.Put(t.Context(), "key", "value") }()
	waitUntil(t, "status names the outage", func() bool {
		return strings.Contains(strings.Join(leader.getStatus().Errors, ";"), "no write can commit")
	})
	for _, m := range members {
		waitUntil(t, "status names every hung disk", func() bool {
			return !slices.ContainsFunc(m.getStatus().Members, func(peer member.MemberStatus) bool { return peer.Health.HealthStatus.Code != health.CodeDiskHung })
		})
	}
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, m := range members {
			if code, _ := m.request(http.MethodGet, "/readyz", ""); code == http.StatusOK {
				t.Fatal("a member with a hung disk passes /readyz")
			}
		}
	}
}

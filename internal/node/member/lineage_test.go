package member

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
)

// Bug 2020: release 0.5.0 records the time at which the member joined, not that of the formation.
func TestMemberCorrectsLateAdoptionTime(t *testing.T) {
	waitUntil := func(description string, condition func() bool) {
		t.Helper()
		if err := wait.Until(t.Context(), testTimeout, description, condition); err != nil {
			t.Fatal(err)
		}
	}
	late := startMembers(t, vfs.OS{}, vfs.OS{}, vfs.OS{})[0]
	waitForServing := func() *node {
		waitUntil("the member serves", func() bool { return late.node.Load() != nil && late.describeSelf().IsServing })
		return late.node.Load()
	}
	n, joinedAt := waitForServing(), time.Now().Add(time.Hour).Truncate(time.Second)
	if err := late.lineage.adoptSuccession(n.storage, late.GetSuccession(), joinedAt); err != nil {
		t.Fatal(err)
	}
	// Both conditions repeat their queries, which can time out on a busy machine.
	waitUntil("a serving member has inherited the adoption time", func() bool {
		n.inheritServingPeriod(t.Context())
		return late.lineage.current.Load().AdoptedAt.Before(joinedAt)
	})
	waitUntil("a start has recorded the adoption time", func() bool {
		late.Stop()
		config := late.config
		config.Registerer = prometheus.NewRegistry()
		late = startMember(t, config)
		encoded, err := waitForServing().storage.ReadLineage()
		if err != nil {
			t.Fatal(err)
		}
		lineage, err := formation.DecodeLineage(encoded)
		if err != nil {
			t.Fatal(err)
		}
		return lineage.AdoptedAt.Before(joinedAt)
	})
}

package member

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/testing/knownbug"
)

func waitForCondition(t *testing.T, description string, condition func() bool) {
	t.Helper()
	if err := wait.Until(t.Context(), testTimeout, description, condition); err != nil {
		t.Fatal(err)
	}
}

// readAdoptionTime waits until m serves, and returns the time in its lineage file.
func readAdoptionTime(t *testing.T, m *Member) time.Time {
	t.Helper()
	waitForCondition(t, "the member serves", func() bool { return m.node.Load() != nil && m.describeSelf().IsServing })
	encoded, err := m.node.Load().storage.ReadLineage()
	if err != nil {
		t.Fatal(err)
	}
	lineage, err := formation.DecodeLineage(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return lineage.AdoptedAt
}

// startLateMember returns a member that has recorded joinedAt, and has then inherited its peers' earlier time.
func startLateMember(t *testing.T) (late *Member, joinedAt time.Time) {
	t.Helper()
	late = startMembers(t, vfs.OS{}, vfs.OS{}, vfs.OS{})[0]
	waitForCondition(t, "the member serves", func() bool { return late.node.Load() != nil && late.describeSelf().IsServing })
	n, joinedAt := late.node.Load(), time.Now().Add(time.Hour).Truncate(time.Second)
	if err := late.lineage.adoptSuccession(n.storage, late.GetSuccession(), joinedAt); err != nil {
		t.Fatal(err)
	}
	// The condition repeats its queries, which can time out on a busy machine.
	waitForCondition(t, "a serving member has inherited the adoption time", func() bool {
		n.inheritServingPeriod(t.Context())
		return late.lineage.current.Load().AdoptedAt.Before(joinedAt)
	})
	return late, joinedAt
}

// Bug 2020: release 0.5.0 records the time at which the member joined, not that of the formation.
func TestMemberCorrectsLateAdoptionTime(t *testing.T) {
	late, joinedAt := startLateMember(t)
	waitForCondition(t, "a start has recorded the adoption time", func() bool {
		late.Stop()
		config := late.config
		config.Registerer = prometheus.NewRegistry()
		late = startMember(t, config)
		return readAdoptionTime(t, late).Before(joinedAt)
	})
}

func TestServingMemberRecordsAnInheritedAdoptionTime(t *testing.T) {
	knownbug.ExpectFailure(t, 2031, "the lineage file still has")
	late, joinedAt := startLateMember(t)
	if recorded := readAdoptionTime(t, late); !recorded.Before(joinedAt) {
		t.Errorf("the lineage file still has %v, expected the peers' earlier time", recorded)
	}
}

package server

import "testing"

// An initial member starts in routing.ModeServe, so that calls wait for the first election.
func TestInitialMemberIsReadyOnlyWithALeader(t *testing.T) {
	t.Parallel()
	members := newMembers(t, 3, nil)
	for _, m := range members {
		m.start()
	}
	for _, m := range members {
		m.waitReady()
		if m.getCounter("etcd_server_leader_changes_seen_total") == 0 {
			t.Errorf("%s sent READY=1 before it had seen a leader", m.name)
		}
	}
}

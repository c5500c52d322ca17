package member

import (
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/replica"
)

// GetDecision returns what to do with clients, and a channel that is closed when
// that may have changed. It takes no lock and does not allocate.
func (m *Member) GetDecision() (routing.Decision, <-chan struct{}) {
	if n := m.node.Load(); n != nil {
		return n.replica.GetDecision()
	}
	return routing.Decision{Mode: routing.ModeUnavailable, Cause: "starting", MayRedirect: true, HasNoState: true}, m.started
}

// ReportClients gives the routing policy the latest measurements, which apply until the next call.
func (m *Member) ReportClients(clients routing.Clients) {
	if n := m.node.Load(); n != nil {
		n.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.Clients = clients })
	}
}

// ListServingPeers is described in package replica.
func (m *Member) ListServingPeers() []uint64 {
	if n := m.node.Load(); n != nil {
		return n.replica.ListServingPeers()
	}
	return nil
}

// ListReachablePeers returns the peers that this member hears, whether or not they serve.
func (m *Member) ListReachablePeers() (ids []uint64) {
	if n := m.node.Load(); n != nil {
		n.replica.VisitPeerReports(func(id uint64, _ health.Report) { ids = append(ids, id) })
	}
	return ids
}

// ListGossipPeers is described in package replica.
func (m *Member) ListGossipPeers() []uint64 {
	if n := m.node.Load(); n != nil {
		return n.replica.ListGossipPeers()
	}
	return nil
}

// IsClusterLeaderless is described in package replica.
func (m *Member) IsClusterLeaderless() bool {
	n := m.node.Load()
	return n != nil && n.replica.IsClusterLeaderless()
}

// ResetRouting is described in package replica.
func (m *Member) ResetRouting(isDisabled bool) {
	if n := m.node.Load(); n != nil {
		n.replica.ResetRouting(isDisabled)
	}
}

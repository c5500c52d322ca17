package health

import "time"

// MemberStatus is what the local member knows about one member.
type MemberStatus struct {
	Member
	// IsReachable is false for an unresponsive peer, whose other fields are old or zero.
	IsReachable bool `json:"is_heard"`
	// Inactivity is the time since the peer's last probe, or since it was added.
	Inactivity   time.Duration `json:"silence"`
	Report       Report        `json:"report"`
	HealthStatus HealthStatus  `json:"verdict"`
	Disk         Disk          `json:"disk"`
	// SlowShare is the recent share of time in which the member delayed requests.
	SlowShare float64 `json:"slow_share"`
	// QuorumRoundTrip is a peer's round trip to its nearest quorum.
	QuorumRoundTrip time.Duration `json:"-"`
	// RecentRoundTrip is the lowest recent round trip between the local member and a peer.
	RecentRoundTrip time.Duration `json:"-"`
	// InboundBacklogAge is the age of a peer's oldest message that the local member has not acknowledged.
	InboundBacklogAge time.Duration `json:"-"`
	// Links is filled only by ListMembers.
	Links []LinkStatus `json:"links"`
}

// LinkStatus is what a member measures about its link to one peer.
type LinkStatus struct {
	PeerID         uint64 `json:"peer_id"`
	IsUnresponsive bool   `json:"is_silent"`
	// ReceiveLoss is the share of the peer's last 512 probes that was lost.
	ReceiveLoss       float64       `json:"receive_loss"`
	RoundTrip         time.Duration `json:"round_trip"`
	UnacknowledgedAge time.Duration `json:"unacknowledged_age"`
}

func (r *row) getStatus(member Member) MemberStatus {
	return MemberStatus{Member: member, IsReachable: true, Report: r.report, HealthStatus: r.healthStatus, Disk: r.disk, SlowShare: r.slowShare}
}

func (m *Monitor) getPeerStatus(now time.Duration, p *peer) MemberStatus {
	status := p.row.getStatus(p.Member)
	status.Inactivity, status.QuorumRoundTrip, status.RecentRoundTrip = p.getInactivity(now), p.quorumRoundTrip, p.roundTrip.getRecentMinimum()
	if inbound := p.row.findLink(m.config.ID); inbound != nil {
		status.InboundBacklogAge = inbound.unacknowledgedAge
	}
	if !m.isReachable(now, p) {
		inactivity, timeout := status.Inactivity, m.getInactivityTimeout()
		status.IsReachable = false
		status.HealthStatus = HealthStatus{CodeUnresponsive, max(inactivity-timeout, 0), inactivity.Seconds(), timeout.Seconds(), 1 << CodeUnresponsive}
	}
	return status
}

// GetPeer returns the status of the peer id without its links and without
// allocating. It returns false if id is not a peer.
func (m *Monitor) GetPeer(now time.Duration, id uint64) (MemberStatus, bool) {
	p := m.findPeer(id)
	if p == nil {
		return MemberStatus{}, false
	}
	return m.getPeerStatus(now, p), true
}

// GetReceiveLoss returns LinkStatus.ReceiveLoss of the link from the peer id, or 0 if id is not a peer.
func (m *Monitor) GetReceiveLoss(id uint64) float64 {
	if p := m.findPeer(id); p != nil {
		return p.received.countLoss()[longWindow].getRate()
	}
	return 0
}

// GetSelf returns the status of the local member as of the last Tick, without its links.
func (m *Monitor) GetSelf() MemberStatus {
	return m.row.getStatus(Member{ID: m.config.ID, IsLearner: m.isLearner, IsFed: m.isFed})
}

// ListPeers returns the result of GetPeer for each peer. It overwrites buffer.
func (m *Monitor) ListPeers(now time.Duration, buffer []MemberStatus) []MemberStatus {
	peers := buffer[:0]
	for _, p := range m.peers {
		peers = append(peers, m.getPeerStatus(now, p))
	}
	return peers
}

// ListRoutingPeers is ListPeers without the fed learners, unless the local member is one. Their faults then move no voter's clients.
func (m *Monitor) ListRoutingPeers(now time.Duration, buffer []MemberStatus) []MemberStatus {
	peers := buffer[:0]
	for _, p := range m.peers {
		if m.isReportedToAll(p) {
			peers = append(peers, m.getPeerStatus(now, p))
		}
	}
	return peers
}

// ListMembers returns a copy of the matrix: the local member, then its peers.
func (m *Monitor) ListMembers(now time.Duration) []MemberStatus {
	members := make([]MemberStatus, 0, len(m.peers)+1)
	appendMember := func(status MemberStatus, links []link) {
		for _, l := range links {
			status.Links = append(status.Links, LinkStatus{l.peerID, l.isUnresponsive, l.loss[longWindow].getRate(), l.roundTrip, l.unacknowledgedAge})
		}
		members = append(members, status)
	}
	appendMember(m.GetSelf(), m.listOwnLinks(now))
	for _, p := range m.peers {
		appendMember(m.getPeerStatus(now, p), p.row.links)
	}
	return members
}

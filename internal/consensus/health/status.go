package health

import "time"

// MemberStatus is what the local member knows about one member.
type MemberStatus struct {
	Member
	// IsHeard is false for a silent peer, whose other fields are old or zero.
	IsHeard bool `json:"is_heard"`
	// Silence is the time since the peer's last probe, or since it was added.
	Silence time.Duration `json:"silence"`
	Report  Report        `json:"report"`
	Verdict Verdict       `json:"verdict"`
	Disk    Disk          `json:"disk"`
	// SlowShare is the recent share of time in which the member delayed requests.
	SlowShare float64 `json:"slow_share"`
	// QuorumRoundTrip is a peer's round trip to its nearest quorum.
	QuorumRoundTrip time.Duration `json:"-"`
	// Links is filled only by ListMembers.
	Links []LinkStatus `json:"links"`
}

// LinkStatus is what a member measures about its link to one peer.
type LinkStatus struct {
	PeerID   uint64 `json:"peer_id"`
	IsSilent bool   `json:"is_silent"`
	// ReceiveLoss is the share of the peer's last 512 probes that was lost.
	ReceiveLoss       float64       `json:"receive_loss"`
	RoundTrip         time.Duration `json:"round_trip"`
	UnacknowledgedAge time.Duration `json:"unacknowledged_age"`
}

func (r *row) getStatus(member Member) MemberStatus {
	return MemberStatus{Member: member, IsHeard: true, Report: r.report, Verdict: r.verdict, Disk: r.disk, SlowShare: r.slowShare}
}

func (m *Monitor) getPeerStatus(now time.Duration, p *peer) MemberStatus {
	status := p.row.getStatus(p.Member)
	status.Silence, status.QuorumRoundTrip = p.getSilence(now), p.quorumRoundTrip
	if !m.isHeard(now, p) {
		silence, timeout := status.Silence, m.getSilenceTimeout()
		status.IsHeard = false
		status.Verdict = Verdict{CodeSilent, max(silence-timeout, 0), silence.Seconds(), timeout.Seconds(), 1 << CodeSilent}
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
			status.Links = append(status.Links, LinkStatus{l.peerID, l.isSilent, l.loss[longWindow].getRate(), l.roundTrip, l.unacknowledgedAge})
		}
		members = append(members, status)
	}
	appendMember(m.GetSelf(), m.listOwnLinks(now))
	for _, p := range m.peers {
		appendMember(m.getPeerStatus(now, p), p.row.links)
	}
	return members
}

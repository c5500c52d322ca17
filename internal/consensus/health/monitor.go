// Package health measures the members' disks and links, and detects disk faults,
// packet loss and partitions. Package routing decides what follows from them.
//
// Members exchange probes that carry their own measurements, so each one holds
// the matrix of the whole cluster. A member derives its own health status from that
// matrix, relative to the voters among its peers, and shares it in its probes.
//
// A Monitor is deterministic and not safe for concurrent use. It has no clock,
// goroutine or I/O, and allocates only when the membership changes.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Defaults of Config.
const (
	DefaultProbeInterval = 10 * time.Millisecond
	DefaultHealthyWindow = 10 * time.Second
)

// Config configures a Monitor. A zero duration selects its default.
type Config struct {
	// ID is the local member, and Incarnation differs in each of its starts.
	ID, Incarnation uint64
	// ProbeInterval is the period of probes and of health status updates.
	ProbeInterval time.Duration
	// HealthyWindow is how long a condition must be absent before it clears.
	HealthyWindow time.Duration
}

// Member is one entry of the cluster's configuration.
type Member struct {
	ID        uint64 `json:"id"`
	IsLearner bool   `json:"is_learner"`
	// IsFed marks a learner that subscribes to a source.
	IsFed bool `json:"-"`
}

// Report is the state that a member publishes in its probes.
type Report struct {
	Term         uint64 `json:"term"`
	LeaderID     uint64 `json:"leader_id"`
	AppliedIndex uint64 `json:"applied_index"`
	DurableIndex uint64 `json:"durable_index"`
	Revision     int64  `json:"revision"`
	// BufferFill is the used share, 0 to 1, of the buffer of unsynced entries.
	BufferFill float64 `json:"buffer_fill"`
	// Mode is the serving mode, which this package does not interpret.
	Mode uint8 `json:"mode"`
	// IsServing means that the member is current and answers clients itself.
	IsServing bool `json:"is_serving"`
	// IsPromoted means that the member has caught up since its start.
	IsPromoted         bool    `json:"is_promoted"`
	HasCompleteHistory bool    `json:"has_complete_history"`
	RequestsDrain      bool    `json:"wants_drain"`
	IsDiskFull         bool    `json:"is_disk_full"`
	CatchUp            CatchUp `json:"catch_up"`
	// IsCPUCongested means that goroutines have recently queued for a processor.
	IsCPUCongested bool         `json:"is_cpu_congested"`
	Clients        ClientReport `json:"clients"`
	// HistoryGap is sent only if Clients.IsKnown.
	HistoryGap HistoryGap `json:"history_gap,omitzero"`
	// AcceptsDeadlines means that the member decodes proposals with a deadline. It is sent only if Clients.IsKnown.
	AcceptsDeadlines bool `json:"-"`
	// ClaimsMaintenance means that the member runs a long trim or checkpoint, or is about to. It is sent only with AcceptsDeadlines.
	ClaimsMaintenance bool `json:"claims_maintenance,omitzero"`
	// HasLargeProposal means that the member has a write whose copies may silence the leader. It too is sent only with AcceptsDeadlines.
	HasLargeProposal bool `json:"-"`
	// StandbyID is the follower that may take over from this leader if it becomes slow, or 0. It too is sent only with AcceptsDeadlines.
	StandbyID uint64 `json:"-"`
	// StealDelay is the latency that CPU steal adds to a write through this member. It too is sent only with AcceptsDeadlines.
	StealDelay time.Duration `json:"-"`
}

// HistoryGap is the range of revisions that a pending backfill lacks. It is zero if there is none or it is unknown.
type HistoryGap struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

// ClientReport describes a member's clients.
type ClientReport struct {
	// IsKnown is false in the probe of a member of release 0.4.0 that has no configuration yet.
	IsKnown         bool          `json:"is_known"`
	ConnectionCount int           `json:"connection_count"`
	StreamCount     int           `json:"stream_count"`
	SlowShare       float64       `json:"slow_share"`
	RoundTrip       time.Duration `json:"round_trip"`
}

// CatchUp is the progress of a state transfer.
type CatchUp struct {
	// Phase is 0 without a transfer. This package does not interpret it.
	Phase            uint8  `json:"phase"`
	TransferredBytes uint64 `json:"transferred_bytes"`
	RemainingBytes   uint64 `json:"remaining_bytes"`
	BytesPerSecond   uint64 `json:"bytes_per_second"`
}

// peer is the local state about one other member.
type peer struct {
	Member
	incarnation uint64
	hasProbe    bool
	// contactTime is the arrival time of the newest probe, or the time when the
	// member was added. sentAt is the peer's timestamp in that probe.
	contactTime, sentAt time.Duration
	// pausedFor is the time since contactTime in which the local process did not run.
	pausedFor         time.Duration
	received          sequenceWindow
	roundTrip         roundTripMeter
	quorumRoundTrip   time.Duration
	unacknowledgedAge time.Duration
	row               row
	// backgroundLoss is the part of background.loss on this peer's links.
	backgroundLoss [windowCount]lossCount
	// linkFaultExpiry is when the last fault between this peer and another voter leaves the long window.
	linkFaultExpiry time.Duration
	// relayID has been needed for relayProbeCount consecutive probes.
	relayID         uint64
	relayProbeCount int
	// probeGap is the result of getProbeGap, and skippedProbeCount counts the rounds without a probe to the peer.
	probeGap          time.Duration
	skippedProbeCount uint64
}

// Monitor measures the local member and holds the latest probe of each peer.
type Monitor struct {
	config           Config
	peers            []*peer // voters first, then by ID
	unlisted         []*peer // see AdmitUnlisted
	isLearner, isFed bool
	voterCount       int

	row         row
	sequence    uint64
	probedAt    time.Duration
	disk        diskMeter
	conditions  [codeCount]conditionState
	lastHandoff HandoffRecord
	// currentHealthStatus has the conditions that the last probe measured.
	currentHealthStatus HealthStatus
	// slowSince is the last time at which the Slowness had no code.
	slowSince time.Duration

	// The remaining fields are scratch space.
	buffer, ownBuffer []byte
	ownLinks          []link
	decoded           probe
}

// New returns a Monitor with no peers.
func New(config Config, now time.Duration) *Monitor {
	config.ProbeInterval = cmp.Or(config.ProbeInterval, DefaultProbeInterval)
	config.HealthyWindow = cmp.Or(config.HealthyWindow, DefaultHealthyWindow)
	return &Monitor{config: config, voterCount: 1, probedAt: now}
}

// SetMembers replaces the membership. It keeps the measurements of members that
// remain. The local member counts as a learner if members omits it.
func (m *Monitor) SetMembers(now time.Duration, members []Member) {
	peers := make([]*peer, 0, len(members))
	m.isLearner, m.isFed, m.voterCount = true, false, 0
	for _, member := range members {
		if !member.IsLearner {
			m.voterCount++
		}
		if member.ID == m.config.ID {
			m.isLearner, m.isFed = member.IsLearner, member.IsFed
			continue
		}
		p := m.findLinkedPeer(member.ID)
		if p == nil {
			p = &peer{contactTime: now}
		}
		p.Member = member
		peers = append(peers, p)
	}
	slices.SortFunc(peers, func(a, b *peer) int {
		switch {
		case a.IsLearner == b.IsLearner:
			return cmp.Compare(a.ID, b.ID)
		case a.IsLearner:
			return 1
		}
		return -1
	})
	m.peers = peers
	m.unlisted = slices.DeleteFunc(m.unlisted, func(p *peer) bool { return slices.Contains(peers, p) })
	for p := range m.listLinkedPeers() {
		p.probeGap = m.getProbeGap(p.Member)
	}
}

// ClearConditions discards the conditions, the samples behind them and the hold-down.
func (m *Monitor) ClearConditions() {
	m.conditions, m.disk.peaks, m.disk.slowCounts = [codeCount]conditionState{}, [2]time.Duration{}, [2]int{}
	// The term stays, so that no peer's probe restores the record.
	m.lastHandoff = HandoffRecord{Term: m.lastHandoff.Term, Time: -maxEncodedDuration}
	for _, p := range m.peers {
		p.received = sequenceWindow{}
	}
}

func (m *Monitor) findPeer(id uint64) *peer {
	for _, p := range m.peers {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// ObserveWrite records that the write writeID was handed to the log writer.
func (m *Monitor) ObserveWrite(now time.Duration, writeID uint64) {
	m.disk.beginWrite(now, writeID)
}

// ObserveSynced records that every write up to writeID is durable.
func (m *Monitor) ObserveSynced(now time.Duration, writeID uint64) {
	m.disk.finishSync(now, writeID, m.probedAt+m.config.ProbeInterval)
}

// ObservePause records that the local process did not run for pause. That is no silence of
// the peers, whose probes may still be unread.
func (m *Monitor) ObservePause(pause time.Duration) {
	for p := range m.listLinkedPeers() {
		p.pausedFor += pause
	}
}

func (p *peer) getInactivity(now time.Duration) time.Duration {
	inactivity := now - p.contactTime - p.pausedFor
	return inactivity - min(max(inactivity, 0), p.probeGap)
}

// ObserveLink records the age of the oldest message that peerID has not
// acknowledged, 0 if there is none. Call it for each peer before Tick.
func (m *Monitor) ObserveLink(peerID uint64, unacknowledgedAge time.Duration) {
	if p := m.findLinkedPeer(peerID); p != nil {
		p.unacknowledgedAge = unacknowledgedAge
	}
}

// Tick must be called at least once per ProbeInterval.
// When a probe is due, Tick updates the health status and calls send
// for each peer. The probe is at most MaxProbeBytes long and is valid only
// during that call.
func (m *Monitor) Tick(now time.Duration, report Report, slowness Slowness, send func(to uint64, probe []byte)) {
	m.row.report = report
	elapsed := now - m.probedAt
	// The tolerance keeps a caller's jittery timer from skipping every other probe.
	if elapsed < m.config.ProbeInterval*3/4 {
		return
	}
	m.disk.excludeDelay(now, m.probedAt+m.config.ProbeInterval)
	m.probedAt = now
	m.row.slowShare = slowness.Share
	m.row.disk = m.disk.measure(now)
	m.row.links = m.row.links[:0]
	m.unlisted = slices.DeleteFunc(m.unlisted, func(p *peer) bool { return p.getInactivity(now) >= m.getInactivityTimeout() })
	for p := range m.listLinkedPeers() {
		if len(m.row.links) < maxProbeLinks && m.isReportedToAll(p) {
			m.row.links = append(m.row.links, m.measureLink(now, p))
		}
	}
	m.updateHealthStatus(now, slowness)

	m.sequence++
	shared := probe{incarnation: m.config.Incarnation, sequence: m.sequence, sentAt: now, handoff: m.lastHandoff.shift(now), row: m.row}
	m.buffer = appendProbeBody(m.buffer[:0], &shared)
	for p := range m.listLinkedPeers() {
		m.updateRelay(now, p)
		if m.skipProbe(p) {
			continue
		}
		if p.isSparse() || p.skippedProbeCount != 0 {
			m.ownBuffer = m.appendOwnProbeBody(m.ownBuffer[:0], shared, p)
		} else {
			m.ownBuffer = append(m.ownBuffer[:0], m.buffer...)
		}
		m.ownBuffer = appendProbeTrailer(appendProbeEcho(m.ownBuffer, p.incarnation, p.sentAt+now-p.contactTime), &report)
		send(p.ID, m.ownBuffer)
	}
}

func (m *Monitor) measureLink(now time.Duration, p *peer) link {
	return link{
		peerID:            p.ID,
		isUnresponsive:    !m.isReachable(now, p),
		loss:              p.received.countLoss(),
		roundTrip:         m.measureRoundTrip(now, p),
		unacknowledgedAge: p.unacknowledgedAge,
	}
}

// measureRoundTrip counts an overdue probe of p, because a sudden delay yields
// its first sample only after that delay.
func (m *Monitor) measureRoundTrip(now time.Duration, p *peer) time.Duration {
	if overdue := p.getInactivity(now) - m.config.ProbeInterval; overdue >= m.config.ProbeInterval && m.isReachable(now, p) {
		return p.roundTrip.get() + overdue
	}
	return p.roundTrip.get()
}

// getInactivityTimeout returns the time without a probe after which a peer is unresponsive.
func (m *Monitor) getInactivityTimeout() time.Duration {
	return inactivityProbes * m.config.ProbeInterval
}

func (m *Monitor) isReachable(now time.Duration, p *peer) bool {
	return p.hasProbe && p.getInactivity(now) < m.getInactivityTimeout()
}

// HandleProbe processes a probe from the member from. It does not retain data,
// and it ignores the probe unless HasLink(from).
func (m *Monitor) HandleProbe(now time.Duration, from uint64, data []byte) error {
	p := m.findLinkedPeer(from)
	if p == nil {
		return nil
	}
	decoded := &m.decoded
	if err := decodeProbe(data, decoded); err != nil {
		return fmt.Errorf("probe from member %x: %w", from, err)
	}
	if p.incarnation != decoded.incarnation {
		p.roundTrip = roundTripMeter{}
	}
	// An outage is reported as silence while it lasts, and not as loss afterwards. Neither are the probes that this one overtakes when a delay ends.
	isOvertaking := decoded.sentAt-p.sentAt >= now-p.contactTime+minOvertakingTime
	if isOvertaking || now-p.contactTime >= m.getInactivityTimeout() || p.incarnation != decoded.incarnation || p.isRenumbered(decoded.sequence) {
		p.received = sequenceWindow{}
	}
	if !p.received.add(decoded.sequence) {
		return nil
	}
	p.hasProbe, p.incarnation, p.contactTime, p.pausedFor, p.sentAt = true, decoded.incarnation, now, 0, decoded.sentAt
	if decoded.echoIncarnation == m.config.Incarnation {
		p.roundTrip.add(now, max(now-decoded.echoTime, 0))
	}
	p.row, decoded.row = decoded.row, p.row
	if decoded.handoff.Term > m.lastHandoff.Term {
		m.lastHandoff = decoded.handoff.shift(now)
	}
	return nil
}

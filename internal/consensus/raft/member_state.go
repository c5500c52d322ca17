package raft

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// memberState is the state that every protocol reads. It refers to no protocol. The invariants are:
//
//   - term never falls, and vote changes at most once per term. Only the elector changes them.
//   - members has one configuration for each uncommitted configuration entry of log, and peers is derived from members.
//     appendToLog and truncateAfter change the three together.
//   - leaderID is config.ID, and leadership is not zero, exactly while role is RoleLeader.
type memberState struct {
	timing
	// term and vote are those of HardState, and trust has its other fields.
	term, vote uint64
	trust      diskTrust
	log        raftLog

	members membership
	peers   []*peer
	// feedConfiguration is the latest known configuration, or nil unless that makes this member a fed learner.
	feedConfiguration *Configuration
	// queryAge is the argument of SetQueryAge.
	queryAge time.Duration

	role              Role
	leaderID          uint64
	leaderCommitIndex uint64
	// lastLeaderContact is on the caller's clock. leaderContactTime is on timing.clock, and is initially the start time.
	lastLeaderContact, leaderContactTime time.Duration
	changeReason                         LeaderChangeReason
	leadership                           leadership

	importState

	// demotionDeadline is the time until which a leader that stepped down for
	// lack of progress regards itself as unhealthy.
	demotionDeadline  time.Duration
	isDegraded        bool
	isCordoned        bool
	isLeaderCongested bool
	isRemoved         bool
	// failure, once set, ends all work of the core.
	failure error
}

// leadership identifies the start of this member's term as leader.
type leadership struct {
	// firstIndex is the first entry of the term.
	firstIndex uint64
	startTime  time.Duration
}

func (m *memberState) findPeer(id uint64) *peer {
	for _, peer := range m.peers {
		if peer.id == id {
			return peer
		}
	}
	return nil
}

// trackConfiguration puts entry into effect if it is a configuration.
func (m *memberState) trackConfiguration(entry *Entry) {
	if entry.Type != EntryConfiguration {
		return
	}
	configuration, err := DecodeConfiguration(entry.Data)
	if err != nil {
		// DecodeMessage validates configurations and storage checksums them.
		panic(fmt.Sprintf("raft: entry index=%d term=%d: %v", entry.Index, entry.Term, err))
	}
	m.members.append(entry.Index, configuration)
	m.updatePeers()
}

// updatePeers follows each change of the configurations. A member stays a peer
// until its removal is committed.
func (m *memberState) updatePeers() {
	latest, committed := m.members.getLatest(), m.members.getCommitted()
	peers := make([]*peer, 0, len(latest.Members))
	for _, members := range [][]Member{latest.Members, committed.Members} {
		for i := range members {
			id := members[i].ID
			if id != m.config.ID && !slices.ContainsFunc(peers, func(p *peer) bool { return p.id == id }) {
				peers = append(peers, m.updatePeer(id))
			}
		}
	}
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	m.peers = peers
	m.updateFeedConfiguration(latest)
}

func (m *memberState) updatePeer(id uint64) *peer {
	updated := m.findPeer(id)
	if updated == nil {
		updated = &peer{id: id}
		updated.resetProgress(&m.log, &m.timing)
	}
	latest := m.members.getLatest()
	updated.isVoter, updated.namedGeneration = latest.IsVoter(id), latest.getGeneration(id)
	updated.isFedLearner = latest.IsFedLearner(id)
	updated.committedMember = m.members.getCommitted().FindMember(id)
	return updated
}

func (m *memberState) isFedLearner() bool { return m.feedConfiguration != nil }

// updateFeedConfiguration follows each change of the log's latest configuration. A member that joined as
// a fed learner first replays older ones, which lack it or precede cluster version 4.
func (m *memberState) updateFeedConfiguration(latest *Configuration) {
	switch {
	case latest.IsFedLearner(m.config.ID):
		m.feedConfiguration = latest
	case !latest.IsVoter(m.config.ID) && !latest.IsRemoved(m.config.ID) && m.config.InitialConfiguration.IsFedLearner(m.config.ID):
		m.feedConfiguration = m.config.InitialConfiguration
	default:
		m.feedConfiguration = nil
	}
}

func (m *memberState) isRemovalCommitted(id uint64) bool {
	committed := m.members.getCommitted()
	return committed != m.config.InitialConfiguration && committed.IsRemoved(id)
}

// appendToLog adds entry, which follows the last one.
func (m *memberState) appendToLog(entry *Entry) {
	m.log.appendCopy(entry)
	m.trackConfiguration(entry)
}

func (m *memberState) appendEntry(entryType EntryType, data []byte) {
	m.appendToLog(&Entry{Index: m.log.getLastIndex() + 1, Term: m.term, Type: entryType, Data: data})
}

// truncateAfter drops the entries after index, which is at least commitIndex.
func (m *memberState) truncateAfter(index uint64) {
	m.log.truncateAfter(index)
	m.members.truncateAfter(index)
	m.updatePeers()
}

func (m *memberState) getOwnQuorumStatus() DiskStatus {
	if m.trust.isPromoted && !m.trust.getReport().isMismatched(m.members.namedGeneration) {
		return DiskVerified
	}
	return m.getOwnVoteStatus()
}

// getOwnVoteStatus returns how this member's vote counts for itself.
func (m *memberState) getOwnVoteStatus() DiskStatus {
	return m.trust.getReport().getCountedStatus(m.members.namedGeneration)
}

// isDiskStalled reports whether a write has been pending for half an election timeout.
func (m *memberState) isDiskStalled() bool {
	writes := m.log.disk.pendingWrites
	return len(writes) > 0 && m.isSyncStalled(m.clock-writes[0].startTime)
}

// isDiskBehindQuorum reports whether the disk is stalled while a quorum has synced more.
// Otherwise a filling buffer shows only a burst or a load, which the next leader would have too.
func (m *memberState) isDiskBehindQuorum() bool {
	return m.log.commitIndex > m.log.disk.durableIndex && m.isDiskStalled()
}

func (m *memberState) isUnhealthy() bool {
	return m.isDegraded || m.isCordoned || m.isStalledOrDemoted()
}

func (m *memberState) isStalledOrDemoted() bool {
	return m.isDiskStalled() || m.clock < m.demotionDeadline
}

// getCongestionMargin returns the extension of the timeouts that end a leadership.
func (m *memberState) getCongestionMargin() time.Duration {
	if m.isLeaderCongested && m.leaderID != 0 {
		return congestionTimeouts * m.config.getMarginUnit()
	}
	return 0
}

// markLogStart adds FlagLogStart and the recovery entries to message, an append that follows the log's base index.
func (m *memberState) markLogStart(message *Message) {
	message.Flags |= FlagLogStart
	latest := m.members.getLatest()
	message.Extension.RecoveryEntry, message.Extension.EarlierRecoveries = latest.RecoveryEntry, latest.EarlierRecoveries
}

package raft

import "slices"

// indexedConfiguration is a configuration that is in effect from index on. An
// index of a restored or imported configuration may be later than its entry's.
type indexedConfiguration struct {
	index         uint64
	configuration *Configuration
}

// membership holds the configurations of the member with id, and the quorum rule.
type membership struct {
	id uint64
	// configurations holds the committed configuration and then each later one in the log.
	configurations []indexedConfiguration
	// The remaining fields describe the latest configuration.
	voterCount      int
	isVoter         bool
	namedGeneration uint64
}

func (m *membership) getLatest() *Configuration {
	return m.configurations[len(m.configurations)-1].configuration
}

func (m *membership) getLatestIndex() uint64 { return m.configurations[len(m.configurations)-1].index }

func (m *membership) getCommitted() *Configuration { return m.configurations[0].configuration }

func (m *membership) countUncommitted() int { return len(m.configurations) - 1 }

// reset makes configuration, which is committed at index, the only one.
func (m *membership) reset(index uint64, configuration *Configuration) {
	m.configurations = nil
	m.append(index, configuration)
}

func (m *membership) append(index uint64, configuration *Configuration) {
	m.configurations = append(m.configurations, indexedConfiguration{index, configuration})
	m.describeLatest()
}

// truncateAfter drops the configurations after index, which are uncommitted.
func (m *membership) truncateAfter(index uint64) {
	for m.getLatestIndex() > index {
		m.configurations = m.configurations[:len(m.configurations)-1]
	}
	m.describeLatest()
}

// commitNext commits the first uncommitted configuration if it is at or before
// index, and returns the one that it replaces. Otherwise it returns nil.
func (m *membership) commitNext(index uint64) (previous *Configuration) {
	if m.countUncommitted() > 0 && m.configurations[1].index <= index {
		previous, m.configurations = m.getCommitted(), m.configurations[1:]
	}
	return previous
}

func (m *membership) describeLatest() {
	latest := m.getLatest()
	m.voterCount, m.isVoter, m.namedGeneration = latest.CountVoters(), latest.IsVoter(m.id), latest.getGeneration(m.id)
}

// hasQuorum is the only quorum rule. Elections, commits, confirmation rounds
// and check-quorum all use it. A quorum is a majority of verified disks, or one
// more than a majority with unverified ones, so that it still holds a majority
// of complete disks if one of them is old.
func (m *membership) hasQuorum(votes tally, isAccepted bool) bool {
	majority := m.voterCount/2 + 1
	switch {
	case votes[DiskVerified] >= majority:
		return true
	case m.voterCount == 2:
		return m.hasTwoVoterQuorum(votes, isAccepted)
	default:
		return votes[DiskVerified]+votes[DiskUnverified] >= min(m.voterCount, majority+1)
	}
}

// hasTwoVoterQuorum is the exception for two voters, where no quorum exists
// without a given member. Each of the two takes part in every election and
// commit, so one complete disk suffices. That holds only while no configuration
// with a different quorum can be in effect elsewhere, which isAccepted asserts.
func (m *membership) hasTwoVoterQuorum(votes tally, isAccepted bool) bool {
	hasStaleVoter := votes[DiskStale] > 0
	if votes[DiskVerified]+votes[DiskUnverified]+votes[DiskStale] < 2 || (hasStaleVoter && votes[DiskVerified] == 0) {
		return false
	}
	if isAccepted {
		return true
	}
	for _, record := range slices.Backward(m.configurations) {
		switch voterCount := record.configuration.CountVoters(); {
		case voterCount > 2 || record.configuration.IsResizing:
			return false
		case voterCount == 1:
			return !hasStaleVoter || record.configuration.IsVoter(m.id)
		}
	}
	return true
}

// hasAcceptableQuorum reports whether votes are a quorum once the operator has accepted the unverified disks.
// To override the guards of two voters for a stale disk could lose a write, although no disk is a copy.
func (m *membership) hasAcceptableQuorum(votes tally) bool {
	votes[DiskVerified], votes[DiskUnverified] = votes[DiskVerified]+votes[DiskUnverified], 0
	return m.hasQuorum(votes, votes[DiskStale] == 0)
}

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
	// maxCopyCount is the highest CopyLimit of configurations, so a limit rises when it is appended, and falls when it is committed.
	// See raiseCopyLimitAfterLostJump for its first value.
	maxCopyCount int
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
	m.updateDerivedFields()
}

// truncateAfter drops the configurations after index, which are uncommitted.
func (m *membership) truncateAfter(index uint64) {
	for m.getLatestIndex() > index {
		m.configurations = m.configurations[:len(m.configurations)-1]
	}
	m.updateDerivedFields()
}

// commitNext commits the first uncommitted configuration if it is at or before index, and reports whether it did.
func (m *membership) commitNext(index uint64) bool {
	if m.countUncommitted() == 0 || m.configurations[1].index > index {
		return false
	}
	m.configurations = m.configurations[1:]
	m.updateDerivedFields()
	return true
}

func (m *membership) updateDerivedFields() {
	latest := m.getLatest()
	m.voterCount, m.isVoter, m.namedGeneration = latest.CountVoters(), latest.IsVoter(m.id), latest.getGeneration(m.id)
	m.maxCopyCount = 0
	for _, record := range m.configurations {
		m.maxCopyCount = max(m.maxCopyCount, record.configuration.GetCopyLimit().GetCount())
	}
}

// hasQuorum is the only quorum rule. Elections, commits, confirmation rounds and check-quorum all use it.
// isAccepted says that the operator's command is in effect. The invariants are:
//
//   - Stale and mismatched disks count for nothing.
//   - A quorum shares more than maxCopyCount members with each majority, also of a configuration with one voter
//     more or less, unless it has a majority of verified disks or every voter.
//   - Every voter together has each committed entry that any of their disks still has. They also share
//     more than a minority with each majority of an adjacent configuration, if their number is odd.
//     An even number does not, so it is a quorum only while no adjacent configuration can be in effect.
func (m *membership) hasQuorum(votes tally, isAccepted bool) bool {
	majority, diskCount := m.voterCount/2+1, votes[DiskVerified]+votes[DiskUnverified]
	switch {
	case votes[DiskVerified] >= majority, diskCount >= majority+m.maxCopyCount:
		return true
	case diskCount == m.voterCount:
		return isAccepted || !hasResizeGuard(m.voterCount) || !m.mayBeResized()
	default:
		// No majority of two voters exists without the stale one, so the operator's command stands in for its disk.
		return isAccepted && m.voterCount == 2 && votes[DiskVerified] == 1 && votes[DiskStale] == 1
	}
}

// hasResizeGuard reports whether a change away from voterCount voters is announced by Configuration.IsResizing.
func hasResizeGuard(voterCount int) bool { return voterCount%2 == 0 }

// mayBeResized reports whether a configuration with other voters than the latest one can be in effect elsewhere.
// It ignores a smaller predecessor, all of whose voters are among the latest ones.
func (m *membership) mayBeResized() bool {
	for _, record := range slices.Backward(m.configurations) {
		switch voterCount := record.configuration.CountVoters(); {
		case voterCount > m.voterCount || record.configuration.IsResizing:
			return true
		case voterCount < m.voterCount:
			return false
		}
	}
	return false
}

// hasAcceptableQuorum reports whether votes are a quorum once the operator has accepted the unverified disks.
func (m *membership) hasAcceptableQuorum(votes tally) bool {
	return votes[DiskVerified]+votes[DiskUnverified] > m.voterCount/2
}

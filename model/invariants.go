package main

import "math/bits"

// finding is a reason to end a search.
type finding string

const (
	findingNone             finding = "no violation"
	findingTwoLeaders       finding = "a term has two leaders"
	findingLostWrite        finding = "committed logs diverge"
	findingBlocked          finding = "members that must recover can elect no leader"
	findingUndetectedLoss   finding = "a member with writes that the operator gave up would import over them"
	findingUndetectedImport finding = "an import of writes that the operator gave up would pass the comparison"
	findingMixedImport      finding = "an import would keep versions that its later source lacks"
	findingRejectedImport   finding = "an import of committed writes would fail the comparison"
	findingUnusableVote     finding = "an importer would elect a log under which its import cannot end"
	findingLostRead         finding = "a learner would answer a read from writes that the operator gave up"
	// findingRecovered is the goal of parameters.checksRecovery.
	findingRecovered finding = "every member is promoted again"
)

func (m *model) checkState(s *state) finding {
	for later := range s.campaignCount {
		for earlier := range later {
			first, second := s.campaigns[earlier], s.campaigns[later]
			if s.hasWon(earlier) && s.hasWon(later) && first.term == second.term {
				return findingTwoLeaders
			}
			firstEntry, secondEntry := s.getEntry(earlier, first.commitLength), s.getEntry(later, second.commitLength)
			if first.commitLength > 0 && second.commitLength > 0 && !s.containsEntry(firstEntry, secondEntry) && !s.containsEntry(secondEntry, firstEntry) {
				return findingLostWrite
			}
		}
	}
	switch {
	case m.checksLiveness && m.hasBlockedSubset(s):
		return findingBlocked
	case m.operator.canLoseWrites() && m.hasUndetectedLoss(s):
		return findingUndetectedLoss
	case m.checksRecovery && s.faultCount == m.faults && s.isEveryDiskVerified():
		return findingRecovered
	case m.checksImports && s.hasOperatorCommand:
		return m.checkImports(s)
	default:
		return findingNone
	}
}

func (s *state) isEveryDiskVerified() bool {
	for i := range s.memberCount {
		if s.members[i].disks[0].status != statusVerified {
			return false
		}
	}
	return true
}

// hasBlockedSubset checks the recovery table, for fixed voters. With the operator, the
// accepted disks must be able to elect a leader. Without, disks are intact, and these sets
// must: all voters; a majority and as many more as the copy limit; and a majority of which each member is verified, or
// stopped cleanly and has its token's holder in the set.
func (m *model) hasBlockedSubset(s *state) bool {
	var disks [maxMembers]disk
	if m.operator != 0 {
		for i := range s.memberCount {
			disks[i] = s.members[i].disks[0]
		}
		return s.campaignCount == s.firstLiveCampaign && !m.canElectLeader(s, &disks)
	}
	majority := s.memberCount/2 + 1
	for subset := range uint8(1) << s.memberCount {
		size := uint8(bits.OnesCount8(subset))
		if size < majority {
			continue
		}
		for i := range s.memberCount {
			disks[i] = (disk{})
			if subset>>i&1 != 0 {
				disks[i] = s.members[i].disks[0]
			}
			if s.isFenced(&disks[i]) {
				disks[i].heldTokens = 0
			}
		}
		redeemed := disks
		verifiedCount := redeemAllTokens(&redeemed)
		if m.weakened != noTokens {
			disks = redeemed
		}
		if (verifiedCount >= majority || size >= min(s.memberCount, majority+m.copyLimit.getCount())) && !m.canElectLeader(s, &disks) {
			return true
		}
	}
	return false
}

// redeemAllTokens repeats until no disk changes, since a verified disk answers for the tokens that it holds.
func redeemAllTokens(disks *[maxMembers]disk) (verifiedCount uint8) {
	for heldTokens, hasChanged := uint8(0), true; hasChanged; {
		previous := heldTokens
		verifiedCount = 0
		for i := range disks {
			if d := &disks[i]; d.status == statusVerified || d.offeredToken&heldTokens != 0 {
				d.status, heldTokens = statusVerified, heldTokens|d.heldTokens
				verifiedCount++
			}
		}
		hasChanged = heldTokens != previous
	}
	return verifiedCount
}

func (m *model) canElectLeader(s *state, disks *[maxMembers]disk) bool {
	for _, candidate := range disks {
		if candidate.status == statusNone || candidate.status == statusStale && !candidate.isAccepted {
			continue
		}
		var votes ballots
		for i := range s.memberCount {
			votes[i] = m.countVote(s, candidate.lastEntry, &s.members[i], &disks[i])
		}
		if m.hasQuorum(s, candidate.lastEntry, &votes) {
			return true
		}
	}
	return false
}

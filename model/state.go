package main

import "math/bits"

const (
	maxMembers     = 5
	maxDisks       = 3
	maxCampaigns   = 4
	maxGenerations = 8
	// An entry's ID is its campaign*entryStride + its position in that campaign,
	// which starts at 1. ID 0 is the initial configuration. A log is the ID of its last entry.
	entryStride = 4
	maxEntries  = maxCampaigns * entryStride
)

type diskStatus uint8

const (
	// statusNone is that of a missing disk or answer, and of a mismatched disk.
	statusNone diskStatus = iota
	statusVerified
	statusUnverified
	statusStale
)

// generationList is a bit mask. A member's generations are numbered in the order of their drawing.
type generationList uint8

func (l generationList) contains(generation uint8) bool { return l&(1<<generation) != 0 }
func (l generationList) getNewest() uint8               { return uint8(bits.Len8(uint8(l))) - 1 }

// record is what a member stores.
type record struct {
	status          diskStatus
	generations     generationList
	term, lastEntry uint8
	// heldTokens is a bit mask. Tokens are numbered by the clean stops.
	heldTokens uint8
}

// disk is a data directory and the process that runs on it.
type disk struct {
	// record is the process's memory.
	record
	durable record
	// offeredToken is the bit of the token that the process found at its start, or 0.
	offeredToken uint8
	// ownCampaign is 1 + the campaign that the process runs, or 0. See model.tracksLeaders.
	ownCampaign uint8
	// ownCampaigns is a bit mask of all campaigns of the process. It is 0 unless model.hasFormerLeaderVotes.
	ownCampaigns uint8
	// fenceEntry, unless it is 0, is an entry that the disk lacks. Its vote for a shorter log is unverified, and so is its next process.
	fenceEntry uint8
	// isAccepted is the effect of the operator's command.
	isAccepted bool
	// hasDrawn is set once the process has drawn a generation, until its disk is verified.
	hasDrawn bool
}

func (d *disk) needsGeneration() bool { return d.status != statusVerified && !d.hasDrawn }

type acknowledgement struct {
	length      uint8
	status      diskStatus
	generations generationList
	isAccepted  bool
	fenceLength uint8
}

// membership is what a configuration says of one member: a generation, and voterFlag.
type membership uint8

const voterFlag membership = 0x80

func (m membership) isVoter() bool        { return m&voterFlag != 0 }
func (m membership) getGeneration() uint8 { return uint8(m &^ voterFlag) }

func (m *membership) setGeneration(generation uint8) { *m = *m&voterFlag | membership(generation) }

// member holds everything that refers to one member, so that members can be permuted.
type member struct {
	disks [maxDisks]disk
	// reportedLists[g] is the list of the disk that drew generation g.
	reportedLists              [maxGenerations]generationList
	diskCount, generationCount uint8
	isCopied                   bool
	// isReachable means that the operator's command has reached a disk.
	isReachable bool
	// candidacies is a bit mask of the campaigns that the member started after the operator accepted old disks.
	candidacies uint8
	memberships [maxEntries]membership
	// votes holds the statuses as the candidates count them.
	votes            [maxCampaigns]diskStatus
	acknowledgements [maxCampaigns]acknowledgement
}

func (b *member) drawGeneration(list generationList) generationList {
	list |= 1 << b.generationCount
	b.reportedLists[b.generationCount] = list
	b.generationCount++
	return list
}

// canRespond reports whether the bounds leave room for the generation that disk d of b must draw first.
func (b *member) canRespond(d *disk) bool {
	return !d.needsGeneration() || b.generationCount < maxGenerations
}

// campaign has the log baseEntry, followed by length entries of its own.
type campaign struct {
	term, baseEntry, length, commitLength uint8
	// forgottenLength, unless it is 0, is commitLength before the operator gave up some of its entries.
	forgottenLength uint8
	// hasEnded stops appends and commits. Its messages still arrive.
	hasEnded bool
	// usesAcceptance means that a vote counted only because of the operator's command.
	usesAcceptance bool
	// skipsTerms means that the campaign won after the operator's command, with accepted disks or without a verified majority.
	skipsTerms bool
}

// history is the part of a state that refers to no member.
type history struct {
	campaigns  [maxCampaigns]campaign
	isResizing [maxEntries]bool
	copyLimits [maxEntries]copyLimit
	// The messages of the campaigns before firstLiveCampaign are lost.
	firstLiveCampaign  uint8
	hasOperatorCommand bool
	// isLimitExceeded means that the operator has declared fewer copies than there are. Nothing is promised afterwards.
	isLimitExceeded bool

	memberCount, campaignCount, entryCount, faultCount, stopCount, changeCount, limitChangeCount, copiedCount uint8
}

type state struct {
	history
	members [maxMembers]member
}

func (s *state) hasWon(c uint8) bool { return c == 0 || s.campaigns[c].length > 0 }

// getEntry returns the log that has length entries of campaign c.
func (s *state) getEntry(c, length uint8) uint8 {
	if length == 0 {
		return s.campaigns[c].baseEntry
	}
	return c*entryStride + length
}

func (s *state) getLastEntry(c uint8) uint8 { return s.getEntry(c, s.campaigns[c].length) }

func (s *state) getPreviousEntry(entry uint8) uint8 {
	return s.getEntry(entry/entryStride, entry%entryStride-1)
}

func (s *state) containsEntry(lastEntry, entry uint8) bool {
	for lastEntry/entryStride > entry/entryStride {
		lastEntry = s.campaigns[lastEntry/entryStride].baseEntry
	}
	return lastEntry/entryStride == entry/entryStride && lastEntry >= entry
}

func (s *state) getIndex(entry uint8) (index uint8) {
	for ; entry != 0; entry = s.getPreviousEntry(entry) {
		index++
	}
	return index
}

// getLogRank orders logs as the election restriction does.
func (s *state) getLogRank(lastEntry uint8) uint8 {
	return s.campaigns[lastEntry/entryStride].term*entryStride + lastEntry%entryStride
}

// getCommittedEntry returns the latest entry of the log lastEntry that any leader has committed.
func (s *state) getCommittedEntry(lastEntry uint8) uint8 {
	for entry := lastEntry; entry != 0; entry = s.getPreviousEntry(entry) {
		for c := range s.campaignCount {
			if length := s.campaigns[c].commitLength; length > 0 && s.containsEntry(s.getEntry(c, length), entry) {
				return entry
			}
		}
	}
	return 0
}

func (s *state) countVoters(entry uint8) (voterCount uint8) {
	for i := range s.memberCount {
		if s.members[i].memberships[entry].isVoter() {
			voterCount++
		}
	}
	return voterCount
}

// wasEverVoter reports whether any configuration in the log lastEntry has member i as a voter.
func (s *state) wasEverVoter(i, lastEntry uint8) bool {
	return s.members[i].memberships[lastEntry].isVoter() || lastEntry != 0 && s.wasEverVoter(i, s.getPreviousEntry(lastEntry))
}

// hasSpareGenerations reports whether every disk can draw another generation.
func (s *state) hasSpareGenerations() bool {
	for i := range s.memberCount {
		if s.members[i].generationCount+maxDisks > maxGenerations {
			return false
		}
	}
	return true
}

// endOwnCampaign ends the campaign that d runs, if any.
func (s *state) endOwnCampaign(d *disk) {
	if d.ownCampaign == 0 {
		return
	}
	c := d.ownCampaign - 1
	s.campaigns[c].hasEnded, d.ownCampaign = true, 0
	for i := range s.memberCount {
		s.members[i].votes[c], s.members[i].acknowledgements[c] = statusNone, acknowledgement{}
	}
}

func (s *state) enterTerm(d *disk, term uint8) {
	if term > d.term {
		d.term = term
		s.endOwnCampaign(d)
	}
}

package main

// weakness weakens one rule or drops one assumption. The name of its case describes it.
type weakness uint8

const (
	_ weakness = iota

	staleVotes
	staleAcknowledges
	bareMajority
	commitIndexVerifies
	voteVerifies
	restartVerifies
	formerLeaderOmitsCommitted
	followerOmitsUncommitted

	noGenerationCheck
	mismatchedIsUnverified
	countByCommittedConfiguration
	ownDiskIsNeverMismatched
	listFromLog
	generationPerDirectory
	promoteMismatched
	demotionKeepsStatus
	demoteByLaggingCommit
	passedMarkerVerifies

	noTokens
	markerBesideToken
	tokenStaysOnDisk
	reusableToken
	tokenForUnverified
	anyHolder
	unverifiedHolderResponses
	promotionKeepsTokens

	addVotersTogether
	changeBeforeCommit
	staleSecondVoterCounts
	allVotersBeforeCommit
	noResizingEntry
	onlyTwoVotersAnnounce

	oneCopyRule
	uncommittedLimitApplies

	fenceCountsAsEntry
	fencedVoteIsVerified
	fenceIsNotDurable
	tokenBesideFence

	voteBeforeSync
	acknowledgeBeforeSync
	reportBeforeSync
	redeemBeforeSync
	importTruncates
	importVerifies

	acceptNoStaleDisk
	acceptedMajorityElects
	acceptanceVerifies
	recoverySkipsNoTerm
	unverifiedElectionSkipsNoTerm
	formerLeaderIsIgnored
	recoveryEntryWithoutPreviousTerm
	importIsNotCompared
	sourceRejectedByTerm
	importerVotesByLogEnd
	trimForgetsRecoveries
	onlyLatestRecovery
	importerForgetsRecoveries
	learnerTrustsReadIndex
	sourceFeedsEarlierTerms
	keptRecoveriesExcludeLaterTerms
	ancestryIgnoresLaterRecoveries
	recoverySkipsNoRevision

	copiesBeyondLimit
)

type checkCase struct {
	name       string
	expected   finding
	parameters parameters
}

// quickCases search the correct rules exhaustively. Where one voter can remain, no disk is copied.
var quickCases = []checkCase{
	{"3 voters, a token", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: allFaults, stops: 1}},
	{"3 voters, 2 elections", findingNone, parameters{voters: 3, elections: 2, entries: 3, faults: 1, kinds: allFaults}},
	{"3 voters, unsynced state", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 1, kinds: allFaults, hasUnsyncedState: true}},
	{"3 voters, imports", findingNone, parameters{voters: 3, elections: 1, entries: 4, faults: 1, kinds: allFaults, hasImports: true}},
	{"3 voters, recovery table", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: intactDiskFaults, stops: 1, hasImports: true, checksLiveness: true}},
	{"3 voters, operator with intact disks", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: intactDiskFaults, operator: acceptUnverified}},
	{"3 voters, operator after an election", findingNone, parameters{voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true}},
	{"3 voters, operator with old disks", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: allFaults, operator: acceptOld, checksImports: true, checksLiveness: true}},
	{"3 voters, operator and 3 elections", findingNone, parameters{voters: 3, elections: 3, entries: 3, operator: acceptOld, checksImports: true}},
	{"3 voters, operator with an unverified copy", findingNone, parameters{voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultCopy, operator: acceptUnverifiedCopy, checksImports: true}},
	{"3 voters, a former leader's vote", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: allFaults, hasFormerLeaderVotes: true}},
	{"3 voters, 2 former leaders' votes", findingNone, parameters{voters: 3, elections: 2, entries: 4, hasFormerLeaderVotes: true}},
	{"3 voters, 1 late founder", findingNone, parameters{voters: 3, lateVoters: 1, elections: 1, entries: 3, faults: 1, kinds: allFaults}},
	{"5 voters, 2 late founders", findingNone, parameters{voters: 5, lateVoters: 2, elections: 1, entries: 2, faults: 1, kinds: allFaults}},
	{"5 voters", findingNone, parameters{voters: 5, elections: 1, entries: 3, faults: 1, kinds: allFaults}},
	{"5 voters, 2 copies", findingNone, parameters{voters: 5, elections: 1, entries: 2, faults: 2, kinds: faultCopy}},
	{"5 voters, a limit of 1", findingNone, parameters{voters: 5, copyLimit: oneCopy, elections: 1, entries: 3, faults: 1, kinds: allFaults}},
	{"3 voters, a limit of 0", findingNone, parameters{voters: 3, copyLimit: noCopies, elections: 2, entries: 3, faults: 1, kinds: allFaults}},
	{"3 voters, recovery table with a limit of 0", findingNone, parameters{voters: 3, copyLimit: noCopies, elections: 1, entries: 3, faults: 1, kinds: intactDiskFaults, checksLiveness: true}},
	{"3 voters, the limit falls", findingNone, parameters{voters: 3, limitChanges: 1, elections: 2, entries: 3, faults: 1, kinds: faultCopy}},
	{"3 voters, the limit rises", findingNone, parameters{voters: 3, copyLimit: noCopies, limitChanges: 2, elections: 1, entries: 4, faults: 1, kinds: faultCopy}},
	{"3 voters, any disks restored", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 3, kinds: faultCopy, operator: restoreCopies, checksImports: true}},
	{"3 voters, fences", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: allFaults, hasFences: true}},
	{"3 voters, fences and any disks restored", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 3, kinds: faultCopy, operator: restoreCopies, hasFences: true}},
	{"3 voters, recovery table with fences", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 1, kinds: intactDiskFaults, stops: 1, hasFences: true, checksLiveness: true}},
	{"2 voters, 2 faults", findingNone, parameters{voters: 2, elections: 1, entries: 2, faults: 2, kinds: allFaults}},
	{"2 voters, 2 elections", findingNone, parameters{voters: 2, elections: 2, entries: 4, faults: 1, kinds: allFaults}},
	{"1 voter", findingNone, parameters{voters: 1, elections: 2, entries: 3, faults: 2, kinds: allFaults &^ faultCopy}},
	{"from 1 voter, 2 changes", findingNone, parameters{voters: 1, learners: 2, changes: 2, elections: 1, entries: 4, faults: 1, kinds: allFaults &^ faultCopy}},
	{"from 2 voters, 1 change", findingNone, parameters{voters: 2, learners: 1, changes: 1, elections: 1, entries: 4, faults: 1, kinds: allFaults &^ faultCopy}},
	{"from 3 voters to 2", findingNone, parameters{voters: 3, changes: 1, elections: 1, entries: 3, faults: 1, kinds: allFaults}},
}

// sampledCases are too large to search exhaustively, so they prove nothing.
var sampledCases = []checkCase{
	{"sampled: 2 voters", findingNone, parameters{voters: 2, elections: 3, entries: 10, faults: 4, kinds: allFaults, hasUnsyncedState: true, hasImports: true, walks: 20_000}},
	{"sampled: 3 voters", findingNone, parameters{voters: 3, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 3, hasUnsyncedState: true, hasImports: true, walks: 20_000}},
	{"sampled: 1 to 4 voters", findingNone, parameters{voters: 2, learners: 2, changes: 3, elections: 3, entries: 10, faults: 3, kinds: allFaults &^ faultCopy, stops: 2, hasImports: true, walks: 20_000}},
	{"sampled: 2 to 5 voters", findingNone, parameters{voters: 4, learners: 1, changes: 2, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 3, hasImports: true, walks: 20_000}},
	{"sampled: 2 to 5 voters, former leaders' votes", findingNone, parameters{voters: 4, learners: 1, changes: 2, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 3, hasImports: true, hasFormerLeaderVotes: true, walks: 20_000}},
	{"sampled: 5 voters, 2 late founders", findingNone, parameters{voters: 5, lateVoters: 2, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 2, hasImports: true, walks: 20_000}},
	{"sampled: 5 voters, copies", findingNone, parameters{voters: 5, elections: 3, entries: 10, faults: 4, kinds: faultCopy, stops: 2, hasImports: true, walks: 20_000}},
	{"sampled: from 4 voters to 5, 2 copies", findingNone, parameters{voters: 4, learners: 1, changes: 1, onlyAddsVoters: true, elections: 2, entries: 5, faults: 2, kinds: faultCopy, walks: 20_000}},
	{"sampled: 5 voters, any disks restored", findingNone, parameters{voters: 5, elections: 3, entries: 10, faults: 5, kinds: faultCopy, operator: restoreCopies, checksImports: true, hasFences: true, walks: 20_000}},
	{"sampled: 5 voters, the limit changes", findingNone, parameters{voters: 5, copyLimit: oneCopy, limitChanges: 3, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 2, walks: 20_000}},
	{"sampled: 2 to 5 voters, a limit of 0", findingNone, parameters{voters: 4, learners: 1, copyLimit: noCopies, changes: 2, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 3, hasImports: true, walks: 20_000}},
	{"sampled: 5 voters, recovery table with a limit of 1", findingNone, parameters{voters: 5, copyLimit: oneCopy, elections: 3, entries: 10, faults: 3, kinds: intactDiskFaults, stops: 3, hasImports: true, checksLiveness: true, walks: 20_000}},
	{"sampled: 3 voters, fences", findingNone, parameters{voters: 3, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 3, hasUnsyncedState: true, hasImports: true, hasFences: true, walks: 20_000}},
	{"sampled: 2 to 5 voters, fences", findingNone, parameters{voters: 4, learners: 1, changes: 2, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 3, hasImports: true, hasFormerLeaderVotes: true, hasFences: true, walks: 20_000}},
	{"sampled: 5 voters, fences and copies", findingNone, parameters{voters: 5, elections: 3, entries: 10, faults: 4, kinds: faultCopy, stops: 2, hasImports: true, hasFences: true, walks: 20_000}},
	{"sampled: 5 voters, fences while the limit changes", findingNone, parameters{voters: 5, copyLimit: oneCopy, limitChanges: 3, elections: 3, entries: 10, faults: 4, kinds: allFaults, stops: 2, hasFences: true, walks: 20_000}},
	{"sampled: operator with old disks", findingNone, parameters{voters: 3, elections: 3, entries: 10, faults: 4, kinds: allFaults, operator: acceptOld, checksImports: true, walks: 20_000}},
	{"sampled: 5 voters, operator with old disks", findingNone, parameters{voters: 5, elections: 3, entries: 10, faults: 4, kinds: allFaults, operator: acceptOld, checksImports: true, walks: 20_000}},
	{"sampled: 5 voters, recovery table", findingNone, parameters{voters: 5, elections: 3, entries: 10, faults: 3, kinds: intactDiskFaults, stops: 3, hasImports: true, checksLiveness: true, walks: 20_000}},
}

var largeCases = []checkCase{
	{"large: 5 voters, a token", findingNone, parameters{voters: 5, elections: 1, entries: 3, faults: 1, kinds: faultCopy, stops: 1}},
	{"large: 5 voters, 2 copies and a promotion", findingNone, parameters{voters: 5, elections: 1, entries: 3, faults: 2, kinds: faultCopy}},
	{"large: 5 voters, 3 disks restored", findingNone, parameters{voters: 5, elections: 1, entries: 2, faults: 3, kinds: faultCopy, operator: restoreCopies}},
	{"large: from 5 voters to 4, 2 copies", findingNone, parameters{voters: 5, changes: 1, elections: 1, entries: 2, faults: 2, kinds: faultCopy}},
	{"large: 3 voters, 2 faults and a limit of 0", findingNone, parameters{voters: 3, copyLimit: noCopies, elections: 1, entries: 3, faults: 2, kinds: allFaults}},
	{"large: 3 voters, 2 faults", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 2, kinds: allFaults}},
	{"large: 5 voters, 2 replacements", findingNone, parameters{voters: 5, elections: 1, entries: 3, faults: 2, kinds: faultReplacement}},
	{"large: 3 voters, 2 tokens", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 2}},
	{"large: 3 voters, unsynced state", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: allFaults, hasUnsyncedState: true, hasImports: true}},
	{"large: 3 voters, operator with old disks", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 2, kinds: allFaults, operator: acceptOld, checksImports: true}},
	{"large: 3 voters, recovery table", findingNone, parameters{voters: 3, elections: 1, entries: 3, faults: 1, kinds: intactDiskFaults, stops: 2, checksLiveness: true}},
	{"large: 5 voters, recovery table", findingNone, parameters{voters: 5, elections: 1, entries: 2, faults: 1, kinds: intactDiskFaults, stops: 1, checksLiveness: true}},
	{"large: 5 voters, a former leader's vote", findingNone, parameters{voters: 5, elections: 1, entries: 2, faults: 1, kinds: allFaults, hasFormerLeaderVotes: true}},
	{"large: 3 voters, 2 former leaders' votes", findingNone, parameters{voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultCopy, hasFormerLeaderVotes: true}},
	{"large: 1 change, a former leader's vote", findingNone, parameters{voters: 3, learners: 1, changes: 1, elections: 1, entries: 3, faults: 1, kinds: faultCopy, hasFormerLeaderVotes: true}},
	{"large: 5 voters, fences", findingNone, parameters{voters: 5, elections: 1, entries: 2, faults: 1, kinds: allFaults, hasFences: true}},
	{"large: 3 voters, fences and 2 faults", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 2, kinds: allFaults, hasFences: true}},
	{"large: from 3 voters, fences and 1 change", findingNone, parameters{voters: 3, learners: 1, changes: 1, elections: 1, entries: 2, faults: 1, kinds: faultCopy, hasFences: true}},
	{"large: 3 voters, fences and 2 elections", findingNone, parameters{voters: 3, elections: 2, entries: 2, faults: 1, kinds: allFaults, hasFences: true}},
	{"large: 3 voters, fences and a token", findingNone, parameters{voters: 3, elections: 1, entries: 2, faults: 1, kinds: allFaults, stops: 1, hasFences: true}},
	{"large: 2 voters, 2 faults", findingNone, parameters{voters: 2, elections: 1, entries: 3, faults: 2, kinds: allFaults}},
	{"large: 1 voter, unsynced state", findingNone, parameters{voters: 1, elections: 2, entries: 4, faults: 2, kinds: allFaults &^ faultCopy, hasUnsyncedState: true}},
	{"large: from 4 voters, 1 change", findingNone, parameters{voters: 4, learners: 1, changes: 1, elections: 1, entries: 3, faults: 1, kinds: allFaults}},
	{"large: from 3 voters, 1 change", findingNone, parameters{voters: 3, learners: 1, changes: 1, elections: 1, entries: 3, faults: 1, kinds: allFaults}},
}

// weakenedCases show that each rule is necessary.
var weakenedCases = []checkCase{
	{"a stale disk votes", findingLostWrite, parameters{weakened: staleVotes, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultReplacement}},
	{"a stale disk helps to commit", findingLostWrite, parameters{weakened: staleAcknowledges, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultReplacement}},
	{"unverified disks count like verified ones", findingLostWrite, parameters{weakened: bareMajority, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy}},
	{"reaching the commit index verifies", findingLostWrite, parameters{weakened: commitIndexVerifies, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultReplacement}},
	{"a vote for the winner verifies", findingLostWrite, parameters{weakened: voteVerifies, voters: 3, elections: 2, entries: 2, faults: 1, kinds: faultCopy}},
	{"a process restart verifies", findingLostWrite, parameters{weakened: restartVerifies, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultReplacement}},
	{"a former leader votes without its committed entries", findingLostWrite, parameters{weakened: formerLeaderOmitsCommitted, voters: 3, elections: 1, entries: 2, hasFormerLeaderVotes: true}},
	{"a follower votes like a former leader", findingLostWrite, parameters{weakened: followerOmitsUncommitted, voters: 3, elections: 1, entries: 2, hasFormerLeaderVotes: true}},

	{"no generations are checked", findingLostWrite, parameters{weakened: noGenerationCheck, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultReplacement}},
	{"a foreign disk counts as unverified", findingLostWrite, parameters{weakened: mismatchedIsUnverified, voters: 3, elections: 1, entries: 4, faults: 2, kinds: faultReplacement, walks: 100_000}},
	{"the committed configuration decides what is foreign", findingLostWrite, parameters{weakened: countByCommittedConfiguration, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultReplacement}},
	{"a candidate's own disk is never foreign", findingLostWrite, parameters{weakened: ownDiskIsNeverMismatched, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultReplacement}},
	{"a disk knows only the generations in its log", findingBlocked, parameters{weakened: listFromLog, voters: 3, entries: 1, faults: 1, kinds: faultPowerLoss, checksLiveness: true}},
	{"only an empty directory draws a generation", findingLostWrite, parameters{weakened: generationPerDirectory, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultCopy}},
	{"a foreign disk is promoted", findingLostWrite, parameters{weakened: promoteMismatched, voters: 3, elections: 1, entries: 4, faults: 1, kinds: faultReplacement}},
	{"a foreign disk gets a new list and keeps its status", findingLostWrite, parameters{weakened: demotionKeepsStatus, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultReplacement}},
	{"a leader whose commit index lags makes a disk stale", findingBlocked, parameters{weakened: demoteByLaggingCommit, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultPowerLoss, checksLiveness: true}},
	{"a disk that has passed a marker keeps its status", findingLostWrite, parameters{weakened: passedMarkerVerifies, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy}},

	{"no tokens", findingBlocked, parameters{weakened: noTokens, voters: 3, stops: 1, checksLiveness: true}},
	{"the marker stays valid beside a token", findingLostWrite, parameters{weakened: markerBesideToken, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 1}},
	{"a start leaves the token on the disk", findingLostWrite, parameters{weakened: tokenStaysOnDisk, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultCopy, stops: 1, firstSteps: []string{
		"m0.0 stops cleanly with its token at m1.0, and starts unverified",
		"m0.0 follows L0 and draws a generation",
		"m0.1 is a copy of disk 0, for use at any later time",
	}}},
	{"the holder keeps a redeemed token", findingLostWrite, parameters{weakened: reusableToken, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 1}},
	{"an unverified disk gets a token", findingLostWrite, parameters{weakened: tokenForUnverified, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 1}},
	{"every peer holds the token", findingLostWrite, parameters{weakened: anyHolder, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 1}},
	{"a holder answers while it is not verified", findingLostWrite, parameters{weakened: unverifiedHolderResponses, voters: 3, elections: 1, entries: 2, faults: 2, kinds: faultCopy | faultDetectedCopy, stops: 1, firstSteps: []string{
		"m2.0 stops cleanly with its token at m1.0, and it and a copy start unverified",
		"m1.1 is a copy of disk 0 that is behind its marker",
		"m2.0 redeems its token at m1.0 and is verified",
	}}},
	{"a promoted holder keeps its tokens", findingLostWrite, parameters{weakened: promotionKeepsTokens, voters: 3, elections: 1, entries: 4, faults: 2, kinds: faultCopy | faultDetectedCopy, stops: 1, firstSteps: []string{
		"m2.0 stops cleanly with its token at m1.0, and it and a copy start unverified",
		"m1.1 is a copy of disk 0 that is behind its marker",
		"m2.0 redeems its token at m1.0 and is verified",
		"m1.1 follows L0 and draws a generation",
		"L0 appends the promotion of m1, generation 1",
		"m0.0 acknowledges entry 1 of L0",
		"m2.0 acknowledges entry 1 of L0, which commits",
		"m1.1 acknowledges entry 1 of L0",
	}}},

	{"one entry adds several voters", findingLostWrite, parameters{weakened: addVotersTogether, voters: 3, learners: 2, changes: 1, elections: 1, entries: 2}},
	{"voters change before a commit in the term", findingLostWrite, parameters{weakened: changeBeforeCommit, voters: 4, learners: 1, changes: 2, elections: 2, entries: 4, firstSteps: []string{
		"L0 appends IsResizing",
		"m0.0 acknowledges entry 1 of L0",
		"m2.0 acknowledges entry 1 of L0",
		"m3.0 acknowledges entry 1 of L0, which commits",
		"L0 appends the removal of voter m0",
		"m0.0 campaigns as L1 in term 1",
		"m1.0 receives entry 2 of L0",
		"m1.0 campaigns as L2 in term 2",
	}}},
	{"of two voters, a stale one counts beside a verified one", findingLostWrite, parameters{weakened: staleSecondVoterCounts, voters: 2, elections: 1, entries: 2, faults: 2, kinds: faultReplacement}},
	{"all of two voters are a quorum before their configuration commits", findingLostWrite, parameters{weakened: allVotersBeforeCommit, voters: 3, changes: 1, elections: 1, entries: 2, faults: 1, kinds: faultCopy}},
	{"two voters change without IsResizing", findingLostWrite, parameters{weakened: noResizingEntry, voters: 2, learners: 1, changes: 1, elections: 1, entries: 2, faults: 1, kinds: faultCopy}},
	{"four voters change without IsResizing", findingLostWrite, parameters{weakened: onlyTwoVotersAnnounce, voters: 4, learners: 1, changes: 1, onlyAddsVoters: true, elections: 1, entries: 2, faults: 2, kinds: faultCopy, firstSteps: twoCopies}},

	{"the default needs only one more than a majority", findingLostWrite, parameters{weakened: oneCopyRule, voters: 5, elections: 1, entries: 2, faults: 2, kinds: faultCopy}},
	{"restored copies need only one more than a majority", findingLostWrite, parameters{weakened: oneCopyRule, voters: 5, elections: 1, entries: 2, faults: 2, kinds: faultCopy, operator: restoreCopies, firstSteps: twoCopies}},
	{"a lower limit applies before its commit", findingTwoLeaders, parameters{weakened: uncommittedLimitApplies, voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultCopy, limitChanges: 1}},

	{"a fence counts toward the majority with the entry", findingLostWrite, parameters{weakened: fenceCountsAsEntry, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, hasFences: true}},
	{"a fenced disk votes as verified for a shorter log", findingLostWrite, parameters{weakened: fencedVoteIsVerified, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, hasFences: true}},
	{"a fenced disk is verified after a crash", findingLostWrite, parameters{weakened: fenceIsNotDurable, voters: 3, elections: 1, entries: 2, faults: 2, kinds: faultCopy | faultReboot, hasFences: true, firstSteps: commitByFence}},
	{"a fenced disk gets a token", findingLostWrite, parameters{weakened: tokenBesideFence, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 1, hasFences: true, firstSteps: commitByFence}},

	{"a vote leaves before its sync", findingLostWrite, parameters{weakened: voteBeforeSync, voters: 3, elections: 1, entries: 2, hasUnsyncedState: true}},
	{"an acknowledgement leaves before its sync", findingLostWrite, parameters{weakened: acknowledgeBeforeSync, voters: 3, elections: 1, entries: 2, hasUnsyncedState: true}},
	{"a generation is sent before its sync", findingBlocked, parameters{weakened: reportBeforeSync, voters: 3, entries: 1, faults: 2, kinds: faultPowerLoss, hasUnsyncedState: true, checksLiveness: true}},
	{"a holder answers before it syncs the deletion", findingLostWrite, parameters{weakened: redeemBeforeSync, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, stops: 1, hasUnsyncedState: true, firstSteps: []string{
		"m2.0 stops cleanly with its token at m0.0, and it and a copy start unverified",
		"m2.0 redeems its token at m0.0 and is verified",
		"m0.0 crashes and restarts with a matching marker",
	}}},
	{"an import drops the entries after it", findingLostWrite, parameters{weakened: importTruncates, voters: 3, elections: 1, entries: 3, hasImports: true}},
	{"an import verifies", findingLostWrite, parameters{weakened: importVerifies, voters: 3, elections: 1, entries: 3, faults: 1, kinds: faultReplacement, hasImports: true}},

	{"the operator accepts no stale disk", findingBlocked, parameters{weakened: acceptNoStaleDisk, voters: 3, elections: 1, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksLiveness: true}},
	{"a majority of the accepted disks elects without the others", findingLostWrite, parameters{weakened: acceptedMajorityElects, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld}},
	{"an accepted unverified disk becomes verified", findingLostWrite, parameters{weakened: acceptanceVerifies, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, operator: acceptUnverifiedCopy}},
	{"a recovery skips no term", findingTwoLeaders, parameters{weakened: recoverySkipsNoTerm, voters: 3, elections: 2, entries: 2, faults: 1, kinds: faultCopy, operator: acceptUnverifiedCopy}},
	{"an election by unverified disks skips no term", findingTwoLeaders, parameters{weakened: unverifiedElectionSkipsNoTerm, voters: 3, elections: 2, entries: 2, faults: 2, kinds: faultCopy, operator: restoreCopies, firstSteps: twoCopies}},
	{"accepted disks ignore the whole log of their former leader", findingLostWrite, parameters{weakened: formerLeaderIsIgnored, voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, firstSteps: commitAfterCopy}},
	{"RecoveryEntry lacks the previous term", findingUndetectedLoss, parameters{weakened: recoveryEntryWithoutPreviousTerm, voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, firstSteps: []string{
		"m1.1 is a copy of disk 0 that is behind its marker",
		"L0 appends a write as its entry 1",
		"m0.0 acknowledges entry 1 of L0",
	}}},
	{"an import is compared with no recovery entry", findingUndetectedImport, parameters{weakened: importIsNotCompared, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"a learner trusts every read index of its source", findingLostRead, parameters{weakened: learnerTrustsReadIndex, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"a learner is fed before its source commits in the term", findingUndetectedLoss, parameters{weakened: sourceFeedsEarlierTerms, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"a source is rejected by its term alone", findingRejectedImport, parameters{weakened: sourceRejectedByTerm, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"an importer's vote counts by the end of the log alone", findingUnusableVote, parameters{weakened: importerVotesByLogEnd, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"an earlier leader's recovery entries prove an ancestry", findingMixedImport, parameters{weakened: ancestryIgnoresLaterRecoveries, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"a recovery skips no revision", findingMixedImport, parameters{weakened: recoverySkipsNoRevision, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"a leader forgets the recovery entries that it trims", findingUndetectedImport, parameters{weakened: trimForgetsRecoveries, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"a leader shows only its latest recovery entry", findingUnusableVote, parameters{weakened: onlyLatestRecovery, voters: 3, elections: 2, entries: 3, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"an importer without a leader forgets the recovery entries", findingUndetectedImport, parameters{weakened: importerForgetsRecoveries, voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultDetectedCopy, operator: acceptOld, checksImports: true, firstSteps: commitAfterCopy}},
	{"an importer without a leader applies recovery entries to later terms", findingRejectedImport, parameters{weakened: keptRecoveriesExcludeLaterTerms, voters: 3, elections: 3, entries: 3, operator: acceptOld, checksImports: true}},
}

var twoCopies = []string{
	"m0.1 is a copy of disk 0, for use at any later time",
	"m1.1 is a copy of disk 0, for use at any later time",
}

// commitByFence commits an entry on a copy and one other disk.
var commitByFence = []string{
	"m0.1 is a copy of disk 0, for use at any later time",
	"L0 appends a write as its entry 1",
	"m0.1 follows L0 and draws a generation",
	"m0.1 acknowledges entry 1 of L0",
	"m1.0 acknowledges entry 1 of L0",
	"m2.0 confirms a fence at entry 1 of L0",
}

// commitAfterCopy leaves an old disk that lacks a committed write.
var commitAfterCopy = []string{
	"m1.1 is a copy of disk 0 that is behind its marker",
	"L0 appends a write as its entry 1",
	"m0.0 acknowledges entry 1 of L0",
	"m1.0 acknowledges entry 1 of L0, which commits",
}

// exceededCases show that each assumption is necessary.
var exceededCases = []checkCase{
	{"limit: a copy beside a limit of 0", findingLostWrite, parameters{weakened: copiesBeyondLimit, voters: 3, copyLimit: noCopies, elections: 1, entries: 2, faults: 1, kinds: faultCopy}},
	{"limit: two copies beside a limit of 1", findingLostWrite, parameters{weakened: copiesBeyondLimit, voters: 5, copyLimit: oneCopy, elections: 1, entries: 2, faults: 2, kinds: faultCopy}},
	{"limit: copies of a majority", findingLostWrite, parameters{weakened: copiesBeyondLimit, voters: 3, elections: 1, entries: 2, faults: 2, kinds: faultCopy}},
	{"limit: a copy of a sole voter's disk", findingLostWrite, parameters{voters: 1, elections: 1, entries: 2, faults: 1, kinds: faultCopy}},
	{"limit: the operator accepts an old copy", findingLostWrite, parameters{voters: 3, elections: 1, entries: 2, faults: 1, kinds: faultCopy, operator: acceptUnverified}},
}

// recoveryCases show that the rules are not safe merely because they allow no progress.
var recoveryCases = []checkCase{
	{"recovery: a reboot of a sole voter", findingRecovered, parameters{voters: 1, elections: 1, entries: 1, faults: 1, kinds: faultReboot, checksRecovery: true}},
	{"recovery: a wipe of one of two voters, with the operator", findingRecovered, parameters{voters: 2, elections: 1, entries: 1, faults: 1, kinds: faultReplacement, operator: acceptOld, checksRecovery: true}},
	{"recovery: a power loss of five voters", findingRecovered, parameters{voters: 5, elections: 1, entries: 1, faults: 1, kinds: faultPowerLoss, checksRecovery: true}},
}

package raft

import (
	"math/rand/v2"
	"slices"
)

// maxGenerations bounds a disk's list. A dropped generation can only make the disk mismatched.
const maxGenerations = 16

// diskReport is what a message says about the process and the disk that sent it.
type diskReport struct {
	incarnation uint64
	diskStatus  DiskStatus
	flags       MessageFlags
	generations []uint64
}

func newDiskReport(message *Message) diskReport {
	// Release 0.4.0 sets FlagAccepted along with FlagUnverifiedAccepted, which overrides it.
	flags := message.Flags &^ FlagAccepted.selectIf(message.Flags.has(FlagUnverifiedAccepted))
	return diskReport{message.Incarnation, message.DiskStatus, flags, message.Extension.Generations}
}

func (r diskReport) getNewestGeneration() uint64 {
	if len(r.generations) == 0 {
		return 0
	}
	return r.generations[len(r.generations)-1]
}

// isMismatched reports whether namedGeneration belongs to another disk of the member.
// A configuration names 0 until the member's first promotion with a generation.
func (r diskReport) isMismatched(namedGeneration uint64) bool {
	return namedGeneration != 0 && !slices.Contains(r.generations, namedGeneration)
}

// classifyDisk returns the disk's status under a configuration that names namedGeneration.
// The list of a stale disk says nothing, because it would continue any generation.
func (r diskReport) classifyDisk(namedGeneration uint64) DiskStatus {
	if r.diskStatus != DiskStale && r.isMismatched(namedGeneration) {
		return diskMismatched
	}
	return r.diskStatus
}

// getCountedStatus is classifyDisk, unless the operator has accepted the disk.
func (r diskReport) getCountedStatus(namedGeneration uint64) DiskStatus {
	status := r.classifyDisk(namedGeneration)
	if r.flags.has(FlagAccepted) || r.flags.has(FlagUnverifiedAccepted) && status == DiskUnverified {
		return DiskVerified
	}
	return status
}

// hasSyncedVerification reports whether the disk is verified, and stays so if its process crashes.
func (r diskReport) hasSyncedVerification() bool {
	return r.diskStatus == DiskVerified && !r.flags.has(FlagUnsyncedStatus)
}

// isNamedBy reports whether member, which may be nil, records the promotion of this process and disk.
func (r diskReport) isNamedBy(member *Member) bool {
	return member != nil && r.incarnation != 0 && member.Incarnation == r.incarnation && member.Generation == r.getNewestGeneration()
}

// diskTrust is what a member knows about whether its own disk is current.
type diskTrust struct {
	incarnation uint64
	random      *rand.Rand
	// disk is told of each change of status, generations and heldTokens, which are hard state.
	disk *diskState

	status DiskStatus
	// generations and heldTokens are replaced and never modified, because outputs share them.
	generations []uint64
	heldTokens  []Token
	// offeredToken is the StopToken with which this process started, while it can still verify the disk.
	offeredToken Token
	// fence, unless zero, is an entry that a leader may have committed without this disk. fence.go has the rules.
	fence LogEnd

	// generationWriteID is the write with the latest generation that this process drew, or 0.
	generationWriteID uint64
	// verificationWriteID is the write with the status that a promotion verified, or 0.
	verificationWriteID uint64
	// isAccepted is set while the operator makes the disk count as verified, whatever it is.
	isAccepted bool
	// isUnverifiedAccepted is set while the operator makes it count as verified if it is merely unverified.
	isUnverifiedAccepted bool

	isPromoted bool
	// promotionIndex is the committed entry that names this process, until it is durable. Otherwise it is 0.
	promotionIndex uint64
	// promotedGeneration is the generation that this entry names.
	promotedGeneration uint64
}

// newDiskTrust combines the persisted status with the marker's health status. The first
// output persists the result, without the StopToken, before any other write.
func newDiskTrust(config *Config, restored *Restored, disk *diskState) diskTrust {
	state := &restored.HardState
	t := diskTrust{
		incarnation: config.Incarnation, random: config.Random, disk: disk, status: max(state.DiskStatus, restored.DiskStatus),
		generations: state.Generations, heldTokens: state.HeldTokens,
	}
	if config.IsInitialMember {
		t.status, t.isPromoted = DiskVerified, true
	}
	if state.StopToken.Value != 0 && t.status != DiskStale {
		t.status, t.offeredToken = DiskUnverified, state.StopToken
	}
	if len(t.generations) == 0 {
		t.generations = []uint64{config.FirstGeneration}
	}
	return t
}

// getReport returns what this member's messages say about its disk.
func (t *diskTrust) getReport() diskReport { return t.newReport(t.status) }

// newReport returns the report of the disk as one with status.
func (t *diskTrust) newReport(status DiskStatus) diskReport {
	lacksGeneration := t.generationWriteID > t.disk.syncedWriteID || t.needsGeneration()
	flags := FlagPromoted.selectIf(t.isPromoted) | FlagAccepted.selectIf(t.isAccepted) | FlagLacksGeneration.selectIf(lacksGeneration)
	flags |= FlagUnverifiedAccepted.selectIf(t.isUnverifiedAccepted && !t.isAccepted && status == DiskUnverified)
	flags |= FlagUnsyncedStatus.selectIf(t.verificationWriteID > t.disk.syncedWriteID || status < t.getDurableStatus())
	return diskReport{t.incarnation, status, flags, t.generations}
}

// hasAcceptance reports whether the disk counts because of the operator's command.
func (t *diskTrust) hasAcceptance() bool {
	return t.newReport(t.getDurableStatus()).flags.has(acceptanceFlags)
}

// prepareGeneration draws the generation of a start without proof, just before a promotion could name it.
// Drawing at the start would let reboots without a leader push a named generation out of the list.
func (t *diskTrust) prepareGeneration() {
	if t.needsGeneration() {
		t.drawGeneration()
	}
}

func (t *diskTrust) needsGeneration() bool {
	return t.generationWriteID == 0 && t.status != DiskVerified
}

// drawGeneration distinguishes this disk from every earlier copy of it.
func (t *diskTrust) drawGeneration() {
	t.generations = append(slices.Clone(t.generations), t.random.Uint64()|1)
	if len(t.generations) > maxGenerations {
		// A promotion that the disk missed most likely names one of the oldest or newest.
		t.generations = slices.Delete(t.generations, maxGenerations/2, maxGenerations/2+1)
	}
	t.disk.markHardStateChanged()
	t.generationWriteID = t.disk.hardStateWriteID
}

func (t *diskTrust) markStale() {
	t.status, t.offeredToken, t.isPromoted, t.promotionIndex = DiskStale, Token{}, false, 0
	t.disk.markHardStateChanged()
	t.drawGeneration()
}

// adoptGeneration makes this disk the stale successor of the one with namedGeneration.
func (t *diskTrust) adoptGeneration(namedGeneration uint64) {
	t.generations = []uint64{namedGeneration}
	t.markStale()
}

// markVerified trusts a disk that may have been an old copy. Such a copy can hold tokens that were redeemed since.
func (t *diskTrust) markVerified() {
	if t.status != DiskVerified {
		t.status, t.offeredToken, t.heldTokens = DiskVerified, Token{}, nil
		t.disk.markHardStateChanged()
		t.verificationWriteID = t.disk.hardStateWriteID
	}
}

// observeCommitted takes this member's element, or nil, of the configuration that
// is committed at index. It reports whether that promotes this process.
func (t *diskTrust) observeCommitted(member *Member, index uint64) bool {
	if t.isPromoted && !t.isAccepted || !t.getReport().isNamedBy(member) {
		return false
	}
	t.isPromoted, t.promotionIndex, t.promotedGeneration = true, index, member.Generation
	return true
}

// verifyPromotedDisk trusts the disk once its promotion is committed and durable. The
// disk then holds everything that this member ever helped to commit.
func (t *diskTrust) verifyPromotedDisk() {
	if t.promotionIndex == 0 || t.disk.durableIndex < t.promotionIndex {
		return
	}
	t.promotionIndex, t.isAccepted = 0, false
	t.markVerified()
	if index := slices.Index(t.generations, t.promotedGeneration); index > 0 {
		t.generations = t.generations[index:]
		t.disk.markHardStateChanged()
	}
}

package raft

import "steadykv/internal/version"

// A configuration of cluster version 1 has no generations, but it names each member's promoted incarnation.
// An incarnation of that version therefore ends with a tag of its data directory, which stands in for the generation:
//
//	32 random bits | 16 bits of Config.FirstGeneration | directoryTagMarker | 1
//
// Earlier releases store and compare it like any other.

// directoryTagMarker is even, and every generation is odd.
const directoryTagMarker = 0xD1A6

// NewIncarnation returns the Config.Incarnation for random. The other parameters are those of New.
func NewIncarnation(random, firstGeneration uint64, initial *Configuration, restored *Restored) uint64 {
	if initial.GetVersion() >= version.Cluster2 || len(restored.HardState.Generations) > 0 {
		return random | 1
	}
	return random>>32<<32 | firstGeneration>>48<<16 | directoryTagMarker | 1
}

// getDirectoryTag returns 0 for an incarnation without a tag.
func getDirectoryTag(incarnation uint64) uint64 {
	if uint16(incarnation) != directoryTagMarker|1 {
		return 0
	}
	return uint64(uint32(incarnation) &^ 1)
}

func isDirectoryTag(namedGeneration uint64) bool {
	return uint16(namedGeneration) == directoryTagMarker
}

// detectReplacement makes this disk stale once it knows that another directory of the member was
// promoted in cluster version 1. The leader promotes it again only then.
func (c *Core) detectReplacement() {
	if !isDirectoryTag(c.members.namedGeneration) || c.trust.isAccepted || c.trust.status == DiskStale && !c.trust.isPromoted {
		return
	}
	if own := c.trust.getReport(); own.isForeign(c.members.namedGeneration) && own.isForeign(c.members.getCommitted().getGeneration(c.config.ID)) {
		c.config.Logger.Warn("another data directory of this member has been promoted; this one counts in no quorum until it is promoted again")
		c.trust.markStale()
		c.trust.replacementWriteID = c.log.disk.hardStateWriteID
	}
}

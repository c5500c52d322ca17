package raft

import "steadykv.example/steadykv/internal/base/version"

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
	// Only a committed version counts. HardState.Generations remains after a rise that was overwritten.
	if max(initial.GetVersion(), restored.Applied.Configuration.GetVersion()) >= version.Cluster2 {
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

// A process keeps its incarnation when it becomes stale, and a directory keeps its tag. Unlike with generations,
// what a leader knows of it from before its replacement therefore looks current once that tag is named again.

// findReplacementIndex returns the index of the last uncommitted configuration that changes the directory tag of id, or 0.
func (m *membership) findReplacementIndex(id uint64) uint64 {
	for i := len(m.configurations) - 1; i > 0; i-- {
		earlier, later := m.configurations[i-1].configuration.getGeneration(id), m.configurations[i].configuration.getGeneration(id)
		if earlier != later && isDirectoryTag(earlier) && isDirectoryTag(later) {
			return m.configurations[i].index
		}
	}
	return 0
}

// distrustDelayedReport keeps a directory stale until this leader has committed its promotion.
// A report with another status was sent before the one that led to that promotion.
func (c *Core) distrustDelayedReport(peer *peer) {
	if peer.replacementIndex >= c.leader.firstIndex && !peer.isForeign(peer.namedGeneration) {
		peer.diskStatus, peer.flags = DiskStale, peer.flags&^FlagPromoted
	}
}

// hasOutdatedReport reports whether peer has another tag than the named one, and may have been verified since its report.
func (c *Core) hasOutdatedReport(peer *peer) bool {
	return isDirectoryTag(peer.namedGeneration) && peer.isForeign(peer.namedGeneration) && !peer.flags.has(FlagAccepted) &&
		peer.reportCommitIndex < c.members.getLatestIndex()
}

package raft

import "slices"

// ObserveImportedEntry says that the import in progress holds the effects of entry, which is committed.
// The import cannot end under a leader that lacks it, so no such candidate gets this member's vote.
func (c *Core) ObserveImportedEntry(entry LogEnd) {
	if entry.Compare(c.importedEntry) > 0 {
		c.importedEntry = entry
	}
}

// isBeyondCandidates reports whether entry, which a voter has imported or which is zero, is beyond the log of every running voter that can lead.
func (r *recoveryCoordinator) isBeyondCandidates(entry LogEnd) bool {
	isAbandoned := r.log.hasAbandoned(entry)
	if entry.Index == 0 || !r.isImporting && !isAbandoned && r.log.getEnd().Compare(entry) >= 0 {
		return false
	}
	return !slices.ContainsFunc(r.peers, func(p *peer) bool {
		mayHaveEntry := p.logReport.writeEnd.Compare(entry) >= 0
		if isAbandoned && MaySpanRecovery(entry.Term, p.logReport.writeEnd.Term) {
			return false
		}
		return r.hasCurrentReport(p) && !p.logReport.flags.has(FlagImporting) && mayHaveEntry
	})
}

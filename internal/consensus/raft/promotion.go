package raft

// detectLostEntries marks the disk stale if the log ends before
// acknowledgedIndex, which an earlier incarnation reported as durable.
func (f *followerRole) detectLostEntries(acknowledgedIndex uint64) {
	if !f.trust.isPromoted && f.trust.status != DiskStale && f.log.getLastIndex() < acknowledgedIndex {
		f.config.Logger.Warn("disk is behind what this member acknowledged; it counts in no quorum until promoted",
			"last_index", f.log.getLastIndex(), "acknowledged_index", acknowledgedIndex)
		f.trust.markStale()
	}
}

// notifyIfMismatched tells a peer whose disk is empty or was replaced to become stale. Until the
// leader has committed in its term, its committed configuration may be older than the peer's.
// An accepted disk is promoted with its current list, so a delayed message would undo that promotion.
func (r *replicator) notifyIfMismatched(peer *peer) {
	committed := peer.committedMember
	if committed == nil || !peer.isMismatched(committed.Generation) || !peer.isMismatched(peer.namedGeneration) ||
		r.log.commitIndex < r.leadership.firstIndex || !r.isPeerActive(peer) || len(peer.generations) == 0 || peer.flags.has(FlagAccepted) {
		return
	}
	r.outbox.send(Message{
		Type: MessageMismatchedDisk, To: peer.id, ToIncarnation: peer.incarnation,
		Extension: Extension{NamedGeneration: committed.Generation, MismatchedGeneration: peer.getNewestGeneration()},
	})
}

func (f *followerRole) handleMismatchedDisk(message *Message) {
	own, named := f.trust.getReport(), message.Extension.NamedGeneration
	if own.getNewestGeneration() != message.Extension.MismatchedGeneration || !own.isMismatched(named) || f.trust.isAccepted {
		return
	}
	if own.diskStatus != DiskStale {
		f.config.Logger.Warn("another disk of this member has been promoted; this one counts in no quorum until it is promoted again",
			"last_index", f.log.getLastIndex(), "disk_status", own.diskStatus.String())
	}
	f.trust.adoptGeneration(named)
}

func (p *peer) isPromoted() bool {
	return p.flags.has(FlagPromoted) || p.isNamedBy(p.committedMember)
}

// hasOutdatedReport reports whether diskReport is a delayed one from before the generation that this leader has promoted.
// The disk drops older generations after that promotion, so another that named one would make it mismatched.
func (p *peer) hasOutdatedReport() bool {
	return p.promotedGeneration == p.namedGeneration && p.isMismatched(p.namedGeneration)
}

// isReadyForPromotion keeps a replacement waiting while the disk that it replaces still answers.
func (r *reconfigurer) isReadyForPromotion(peer *peer) bool {
	isDuplicate := peer.getQuorumStatus() == DiskStale && r.clock-peer.namedDiskContactTime <= r.getPeerTimeout(peer, 1)
	return peer.isCaughtUp && r.isPeerActive(peer) && !isDuplicate
}

// buildPromotion returns the configuration that names the incarnation and the newest
// generation of this member and of each eligible peer that needs it, or nil if none does.
func (r *reconfigurer) buildPromotion(isEligible func(*peer) bool) *Configuration {
	var next *Configuration
	current := r.members.getLatest()
	promote := func(id uint64, report diskReport) (isPromoted bool) {
		isAccepted := report.flags.has(FlagAccepted)
		if report.flags.has(FlagImporting) || report.flags.has(FlagPromoted) && !isAccepted {
			return false
		}
		member := current.FindMember(id)
		if member == nil || report.isNamedBy(member) || report.isMismatched(member.Generation) && !isAccepted || report.flags.has(FlagLacksGeneration) {
			return false
		}
		if next == nil {
			next = current.clone()
		}
		member = next.FindMember(id)
		member.Incarnation, member.Generation = report.incarnation, report.getNewestGeneration()
		return true
	}
	promote(r.config.ID, r.trust.getReport())
	for _, peer := range r.peers {
		if isEligible(peer) && !peer.hasOutdatedReport() && promote(peer.id, peer.diskReport) {
			peer.promotedGeneration = peer.getNewestGeneration()
		}
	}
	return next
}

// detectPromotion checks whether the committed configuration names this process.
func (c *Core) detectPromotion() {
	committed := c.members.configurations[0]
	if c.trust.observeCommitted(committed.configuration.FindMember(c.config.ID), committed.index) {
		c.config.Logger.Info("promoted after catching up", "index", committed.index, "disk_status", c.trust.status.String())
		c.trust.verifyPromotedDisk()
	}
}

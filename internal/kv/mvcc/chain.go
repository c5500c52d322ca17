package mvcc

// A key's versions form a chain, newest first. To find an old revision of a hot
// key in a polylogarithmic number of steps, each version has a pseudo-random
// rank, and one whose rank is below maxSkipRank has a skip link to the nearest
// older version of a lower rank. The applier links each other version to the nearest
// older one with such a rank, so that it finds the next link with few cache misses.
//
// A skip link is a hint that trimming does not maintain. Any older version of the
// same key is a correct target, so getSkipTarget only has to check for that.

// maxSkipRank gives one version in 16 a skip link.
const maxSkipRank = 1 << 28

// getRank mixes twice, because the revisions of a key may have a constant stride.
func (v *versionRecord) getRank() uint32 {
	hash := uint64(v.getChangeID().getHash()) * 0x9E3779B97F4A7C15
	return uint32((hash ^ hash>>32) * 0xBF58476D1CE4E5B9 >> 32)
}

// getSkipTarget returns an older version of the same key, or nil.
func (x *index) getSkipTarget(version *versionRecord) *versionRecord {
	if version.skipID == 0 {
		return nil
	}
	if target := x.versions.get(version.skipID); target.keyID == version.keyID && target.modRevision < version.modRevision {
		return target
	}
	return nil
}

// linkLatest sets the skip link of a version that was added above an older one.
func (x *index) linkLatest(version *versionRecord) {
	rank := version.getRank()
	if rank >= maxSkipRank {
		previous := x.getPrevious(version)
		version.skipID = previous.skipID
		if previous.getRank() < maxSkipRank {
			version.skipID = version.previousID.getID()
		}
		return
	}
	for id := version.previousID.getID(); id != 0; {
		older := x.versions.get(id)
		switch olderRank := older.getRank(); {
		case olderRank < rank:
			version.skipID = id
			return
		case x.getSkipTarget(older) != nil:
			id = older.skipID
		case olderRank >= maxSkipRank:
			id = older.previousID.getID()
		default:
			return
		}
	}
}

// linkOldest sets the skip links that end at version id. Loading and backfill add
// the versions of a key consecutively, from new to old.
func (x *index) linkOldest(id uint32, version *versionRecord) {
	rank := version.getRank()
	if rank >= maxSkipRank {
		return
	}
	for len(x.unlinkedIDs) > 0 {
		newer := x.versions.get(x.unlinkedIDs[len(x.unlinkedIDs)-1])
		if newer.keyID == version.keyID {
			if newer.getRank() < rank {
				break
			}
			newer.skipID = id
		}
		pop(&x.unlinkedIDs)
	}
	x.unlinkedIDs = append(x.unlinkedIDs, id)
}

// getPrevious returns the next older version of the same key, or nil.
func (x *index) getPrevious(version *versionRecord) *versionRecord {
	if version.previousID == 0 {
		return nil
	}
	return x.versions.get(version.previousID.getID())
}

// stepToward returns an older version, or nil, without passing one that is at or below revision.
func (x *index) stepToward(version *versionRecord, revision int64) *versionRecord {
	if target := x.getSkipTarget(version); target != nil && target.modRevision > revision {
		return target
	}
	return x.getPrevious(version)
}

// seekRevision returns the newest version at or below revision in the chain
// that starts at version, or nil.
func (x *index) seekRevision(version *versionRecord, revision int64) *versionRecord {
	for ; version != nil; version = x.stepToward(version, revision) {
		version.verifyChecksum()
		if version.modRevision <= revision {
			break
		}
	}
	return version
}

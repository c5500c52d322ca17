package mvcc

// maxPrefetchedBucketVersions covers nearly all lookups in the timeline.
const maxPrefetchedBucketVersions = 3

// prefetchLookups loads what findChange accesses for at most PrefetchGroupKeys changes. It returns each one's probable version, or the zero record.
func (x *index) prefetchLookups(changes []changeID) (buffer [PrefetchGroupKeys]*versionRecord) {
	buckets, versions := make([]*recordLink, 0, PrefetchGroupKeys), buffer[:len(changes)]
	for _, change := range changes {
		buckets = append(buckets, x.timeline.getBucket(change.getHash()))
	}
	prefetchBuckets(buckets)
	for i, bucket := range buckets {
		versions[i] = x.versions.get(bucket.getID())
	}
	for range maxPrefetchedBucketVersions {
		prefetchVersions(versions)
		for i, version := range versions {
			if version.getChangeID() != changes[i] {
				versions[i] = x.versions.get(version.timelineNext.getID())
			}
		}
	}
	return buffer
}

// prefetchContents loads the versions of at most PrefetchGroupKeys changes, and optionally their keys and resident values.
//
//go:noinline
func (x *index) prefetchContents(changes []changeID, includesKeys, includesValues bool) (sum uint32) {
	if x.timeline.count == 0 {
		return 0
	}
	buffer, keyIDs := x.prefetchLookups(changes), make([]uint32, 0, PrefetchGroupKeys)
	versions := buffer[:len(changes)]
	for _, version := range versions {
		if includesKeys && version.keyID != 0 {
			keyIDs = append(keyIDs, version.keyID)
		}
	}
	sum = prefetchKeyRecords(&x.keys, keyIDs) + x.prefetchKeyBytes(keyIDs)
	if includesValues {
		sum += x.prefetchValues(versions)
	}
	return sum
}

// prefetchValues loads the starts of the resident values of at most PrefetchGroupKeys versions.
//
//go:noinline
func (x *index) prefetchValues(versions []*versionRecord) (sum uint32) {
	values := make([][]byte, 0, PrefetchGroupKeys)
	for _, version := range versions {
		if version.isResident() {
			values = append(values, x.getResidentValue(version))
		}
	}
	for offset := 0; offset < maxPrefetchedValueBytes; offset += cacheLineBytes {
		for _, value := range values {
			sum += uint32(value[min(offset, len(value)-1)])
		}
	}
	return sum
}

// prefetchItemValues loads the resident values that at most PrefetchGroupKeys items lack.
func (x *index) prefetchItemValues(items []item) {
	changes := make([]changeID, 0, PrefetchGroupKeys)
	for i := range items {
		if it := &items[i]; it.needsFetch() && it.record.isResident() {
			changes = append(changes, it.record.getChangeID())
		}
	}
	x.prefetchContents(changes, false, true)
}

// prefetchSuccessors is called for each step of a scan of the timeline, and periodically loads what the next steps copy.
// Most revisions have one change, and the scan also looks for a second.
func (x *index) prefetchSuccessors(change changeID, includesValues bool) {
	const stepCount, minLongRevisionChanges = PrefetchGroupKeys / 2, 4
	changes := make([]changeID, 0, PrefetchGroupKeys)
	switch {
	case change.sequence == 0 && change.revision%stepCount == 0:
		for offset := range int64(stepCount) {
			changes = append(changes, changeID{change.revision + offset, 0}, changeID{change.revision + offset, 1})
		}
	case change.sequence%stepCount == minLongRevisionChanges:
		for offset := range uint32(stepCount) {
			changes = append(changes, changeID{change.revision, change.sequence + offset})
		}
	default:
		return
	}
	x.prefetchContents(changes, true, includesValues)
}

package mvcc

// maxChainSections bounds one prefetchLongChain to about 500 versions.
const maxChainSections = 32

// prefetchLongChain loads the versions below version, and returns about how many. Each link of a chain is a cache miss
// that depends on the last. So it divides the chain at the targets of skip links, and follows those sections in lockstep.
//
//go:noinline
func (c *checkpointScan) prefetchLongChain(version *versionRecord) (versionCount int) {
	frontier := c.frontier[:0]
	for version != nil && len(frontier) < maxChainSections {
		if version = c.getRetainedPrevious(version); version == nil {
			break
		}
		frontier = append(frontier, version)
		if version.getRank() >= maxSkipRank {
			version = c.findSkipTarget(version)
		}
	}
	for level := 0; level < 2*maxPrefetchedLevels && len(frontier) > 0; level++ {
		prefetchVersions(frontier)
		versionCount += len(frontier)
		older := frontier[:0]
		for _, version := range frontier {
			if previous := c.getRetainedPrevious(version); previous != nil && version.getRank() >= maxSkipRank {
				older = append(older, previous)
			}
		}
		frontier = older
	}
	c.frontier = frontier
	return versionCount
}

// findSkipTarget is getSkipTarget beside the applier, which may be writing the target if that was freed. Its modRevision
// is then 0 or above that of version. Any other record is published, and stays so while the scan holds Store.layoutMutex.
//
//go:norace
func (c *checkpointScan) findSkipTarget(version *versionRecord) *versionRecord {
	pages, pageIndex := c.versionTable.pages, int(version.skipID/pageRecords)
	if pageIndex >= len(pages) || pages[pageIndex] == nil {
		return nil
	}
	target := &pages[pageIndex][version.skipID%pageRecords]
	if revision := target.modRevision; revision == 0 || revision >= version.modRevision || target.keyID != version.keyID {
		return nil
	}
	return target
}

package mvcc

// The index is far larger than the CPU's cache, and one operation follows several links, each a cache
// miss that depends on the last. A prefetch follows the links of a group of operations one level at a time,
// so the misses of a level overlap. It changes nothing. Go has no prefetch instruction: these functions load
// the memory and return a sum of it, and are not inlined, so that the compiler keeps the loads.

//go:noinline
func prefetchVersions(versions []*versionRecord) (sum uint32) {
	for _, version := range versions {
		sum += version.prefetch()
	}
	return sum
}

// prefetchValueHeader loads the start of the value of version, if that is resident. Its caller must not be inlined.
func (x *index) prefetchValueHeader(version *versionRecord) uint32 {
	if !version.isResident() {
		return 0
	}
	return uint32(x.values.slabs[version.resident.slab].data[version.resident.offset])
}

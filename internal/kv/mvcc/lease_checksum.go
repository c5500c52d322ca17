package mvcc

import "fmt"

// computeChecksum takes constant time, and is 0 only for an empty list.
func (l *leaseList) computeChecksum() uint64 {
	sum := l.keyIDSum + uint64(len(l.keyIDs)) + uint64(l.prefixLength)
	if len(l.keyIDs) > 0 {
		sum += uint64(l.keyIDs[0])
	}
	return sum
}

// getList returns the list of leaseID, of which it verifies all but the key IDs after the first.
func (l *leaseIndex) getList(leaseID int64) leaseList {
	list := l.lists[leaseID]
	requireIntactLeaseList(leaseID, list.computeChecksum() == l.checksums[leaseID])
	return list
}

// getKeyIDs returns the verified key IDs of leaseID.
func (l *leaseIndex) getKeyIDs(leaseID int64) []uint32 {
	keyIDs := l.lists[leaseID].keyIDs
	l.verifyKeyIDs(leaseID, keyIDs)
	return keyIDs
}

// verifyKeyIDs panics unless keyIDs, in any order, have the count and sum of the keys attached to leaseID.
func (l *leaseIndex) verifyKeyIDs(leaseID int64, keyIDs []uint32) {
	list, sum := l.getList(leaseID), uint64(0)
	for _, keyID := range keyIDs {
		sum += uint64(keyID)
	}
	requireIntactLeaseList(leaseID, sum == list.keyIDSum && len(keyIDs) == len(list.keyIDs))
}

func requireIntactLeaseList(leaseID int64, isIntact bool) {
	if !isIntact {
		panic(fmt.Sprintf("mvcc: the key list of lease %x is damaged in memory", leaseID))
	}
}

package mvcc

import (
	"sort"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// maxLoggedBatches bounds an existenceLog, in units of Config.BatchKeys.
const maxLoggedBatches = 1024

// existenceChange is a create (delta 1) or a delete (delta -1).
type existenceChange struct {
	revision int64
	keyID    uint32
	delta    int16
	checksum uint16
}

// existenceLog has every create and delete above floor, in order. Elements are
// never overwritten, so a reader can keep a copy of it while it yields.
type existenceLog struct {
	// chunks have equal lengths. Their first length elements are in use.
	chunks [][]existenceChange
	length int
	floor  int64
}

func (l *existenceLog) getChange(index int) *existenceChange {
	change := &l.chunks[index/len(l.chunks[0])][index%len(l.chunks[0])]
	if change.checksum != change.computeChecksum() {
		panic("mvcc: the log of creates and deletes is damaged in memory")
	}
	return change
}

// logExistence records version, a change by the applier, unless it is an update.
func (s *Store) logExistence(version *versionRecord) {
	if version.version > 1 {
		return
	}
	log, chunkLength := &s.existenceLog, s.config.BatchKeys
	if log.length == maxLoggedBatches*chunkLength {
		*log = existenceLog{log.chunks[1:], log.length - chunkLength, log.getChange(chunkLength - 1).revision}
	}
	if log.length == len(log.chunks)*chunkLength {
		log.chunks = append(log.chunks, make([]existenceChange, chunkLength))
	}
	change := existenceChange{revision: version.modRevision, keyID: version.keyID, delta: int16(2*version.version - 1)}
	change.checksum = change.computeChecksum()
	log.chunks[log.length/chunkLength][log.length%chunkLength] = change
	log.length++
}

// countLatest counts the keys in a range whose latest version is live.
func (x *session) countLatest(keys keyrange.Range) int64 {
	switch {
	case keys.IsEmpty():
		return 0
	case keys.IsSingleKey():
		if x.findLiveVersion(x.findKey(keys.Key), latestRevision) == nil {
			return 0
		}
		return 1
	case keys.IsUnbounded():
		return sumLiveCounts(x.tree.root.entries) - x.tree.countLiveBelow(keys.Key)
	}
	return x.tree.countLiveBelow(keys.End) - x.tree.countLiveBelow(keys.Key)
}

// countKeys counts the live keys at revision. It either corrects the tree's
// count by the creates and deletes since, or scans the range if that is shorter.
func (x *session) countKeys(keys keyrange.Range, revision int64) (count int64, err error) {
	if log := x.existenceLog; !keys.IsSingleKey() && revision >= log.floor && x.firstHidden == (changeID{}) {
		count = x.countLatest(keys)
		firstLater := sort.Search(log.length, func(i int) bool { return log.getChange(i).revision > revision })
		if int64(log.length-firstLater) <= 2*count+minBatchWork {
			for i := firstLater; i < log.length && err == nil; i++ {
				change := log.getChange(i)
				x.verifyComparedKey(change.keyID, max(len(keys.Key), len(keys.End)))
				if keys.Contains(x.getKey(change.keyID)) {
					count -= int64(change.delta)
				}
				err = x.yieldIfDue()
			}
			return count, err
		}
	}
	count = 0
	err = x.scanKeys(keys, revision, func(keyID uint32, _ []byte) bool {
		if x.findLiveVersion(keyID, revision) != nil {
			count++
		}
		return true
	})
	return count, err
}

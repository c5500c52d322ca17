package mvcc

import (
	"sort"

	"steadykv/internal/keyrange"
)

// maxLoggedBatches bounds an existenceLog, in units of Config.BatchKeys.
const maxLoggedBatches = 1024

// existenceChange is a create (delta 1) or a delete (delta -1).
type existenceChange struct {
	revision int64
	keyID    uint32
	delta    int32
}

// existenceLog has every create and delete above floor, in order. Elements are
// never overwritten, so a reader can keep a slice of it while it yields.
type existenceLog struct {
	changes []existenceChange
	floor   int64
}

// logExistence records version, a change by the applier, unless it is an update.
func (s *Store) logExistence(version *versionRecord) {
	if version.version > 1 {
		return
	}
	log := &s.existenceLog
	if len(log.changes) >= maxLoggedBatches*s.config.BatchKeys {
		log.floor, log.changes = log.changes[0].revision, log.changes[1:]
	}
	log.changes = append(log.changes, existenceChange{version.modRevision, version.keyID, int32(2*version.version - 1)})
}

// countLatest counts the keys in a range whose latest version is live.
func (x *session) countLatest(keys keyrange.Range) int64 {
	switch {
	case keys.IsEmpty():
		return 0
	case keys.IsUnbounded():
		return x.stats.Keys - x.tree.countLiveBelow(keys.Key)
	}
	return x.tree.countLiveBelow(keys.End) - x.tree.countLiveBelow(keys.Key)
}

// countKeys counts the live keys at revision. It either corrects the tree's
// count by the creates and deletes since, or scans the range if that is shorter.
func (x *session) countKeys(keys keyrange.Range, revision int64) (count int64, err error) {
	if log := x.existenceLog; !keys.IsSingleKey() && revision >= log.floor {
		count = x.countLatest(keys)
		later := log.changes[sort.Search(len(log.changes), func(i int) bool { return log.changes[i].revision > revision }):]
		if int64(len(later)) <= 2*count+minBatchWork {
			for i := 0; i < len(later) && err == nil; i++ {
				if keys.Contains(x.getKey(later[i].keyID)) {
					count -= int64(later[i].delta)
				}
				err = x.yieldIfDue()
			}
			return count, err
		}
	}
	count = 0
	err = x.scanKeys(keys, func(keyID uint32, _ []byte) bool {
		if x.findLiveVersion(keyID, revision) != nil {
			count++
		}
		return true
	})
	return count, err
}

package mvcc

import "fmt"

// Builder fills an empty store from versions with given revisions.
type Builder struct {
	store           *Store
	write           ValueWriter
	highestRevision int64
	stored          []byte
}

// NewBuilder returns a builder for s, which must be empty and not shared yet.
// It persists values through write, which may be nil if Config.Values is.
func (s *Store) NewBuilder(write ValueWriter) *Builder { return &Builder{store: s, write: write} }

// Add adds version. The versions of one key must come in revision order; keys
// may come in any order and interleave. The sequences of a revision at or above
// the compact revision must count from 0 without gaps.
func (b *Builder) Add(version Version) (err error) {
	s := b.store
	record := versionRecord{modRevision: version.ModRevision, sequence: version.Sequence}
	keyID := s.findKey(version.Key)
	switch {
	case len(version.Key) == 0 || version.ModRevision < 1 || version.ModRevision > maxRevision:
		return fmt.Errorf("mvcc: invalid key %q or mod revision %d", version.Key, version.ModRevision)
	case !version.IsTombstone && (version.Version < 1 || version.Version > maxRevision || version.CreateRevision < 1 || version.CreateRevision > version.ModRevision):
		return fmt.Errorf("mvcc: key %q at revision %d has invalid version %d or create revision %d",
			version.Key, version.ModRevision, version.Version, version.CreateRevision)
	case s.findChange(record.getChangeID()) != nil:
		return fmt.Errorf("mvcc: key %q repeats revision %d, sequence %d", version.Key, version.ModRevision, version.Sequence)
	case keyID != 0 && s.getLatest(keyID).getChangeID().compare(record.getChangeID()) > 0:
		return fmt.Errorf("mvcc: key %q has revision %d after revision %d", version.Key, version.ModRevision, s.getLatest(keyID).modRevision)
	}
	b.stored = b.stored[:0]
	if !version.IsTombstone {
		record.createRevision, record.version, record.lease = version.CreateRevision, version.Version, version.Lease
		b.stored, record.digest = appendStoredValue(b.stored, version.Value)
		record.length = uint32(len(b.stored))
	}
	if b.write != nil && record.length > 0 {
		if record.address, err = b.write(b.stored); err != nil {
			return fmt.Errorf("mvcc: write the value of key %q: %w", version.Key, err)
		}
	}
	added := s.pushVersion(keyID, version.Key, &record)
	if s.config.Values == nil {
		s.setResidentValue(added, b.stored)
	}
	b.highestRevision = max(b.highestRevision, version.ModRevision)
	return nil
}

// Finish sets the revisions and makes the store usable. revision may exceed
// every added one; compactRevision is -1 if there was no compaction.
func (b *Builder) Finish(revision, compactRevision int64) error {
	if revision < max(b.highestRevision, compactRevision, 1) || revision > maxRevision || compactRevision < noCompaction {
		return fmt.Errorf("mvcc: revision %d is invalid with compact revision %d and highest mod revision %d",
			revision, compactRevision, b.highestRevision)
	}
	b.store.finishLoading(revision, compactRevision)
	return nil
}

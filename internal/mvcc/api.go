// Package mvcc is the multi-version key-value store behind etcd's KV and Watch
// services.
package mvcc

import (
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"steadykv/internal/keyrange"
)

const unimplemented = "mvcc: not implemented"

// ErrHistoryUnavailable reports a read of retained history that catch-up has
// not backfilled on this member. A peer can serve the read.
var ErrHistoryUnavailable = errors.New("mvcc: history is not backfilled on this member yet")

// ErrImporting reports a read while catch-up replaces the store's content. It
// wraps ErrHistoryUnavailable. A peer can serve the read.
var ErrImporting = fmt.Errorf("%w: a state import is in progress", ErrHistoryUnavailable)

// CorruptionError (returned as a pointer) reports a value that could not be
// read or failed its checksum. Unlike a request error it is local to a member.
type CorruptionError struct {
	Address uint64
	Cause   error
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("mvcc: value at address %#x: %v", e.Address, e.Cause)
}

func (e *CorruptionError) Unwrap() error { return e.Cause }

// ValueReader fills destination with the bytes at address. It is called
// concurrently, and may be given an address that was relocated and recycled in
// the meantime: the store then looks the address up again.
type ValueReader interface {
	ReadValue(address uint64, destination []byte) error
}

// ValueWriter persists a copy of stored and returns its address, which must be
// readable at once.
type ValueWriter func(stored []byte) (address uint64, err error)

// Config configures a Store. Zero sizes select the defaults.
type Config struct {
	// Values reads values that are not resident. If it is nil, every value
	// stays resident and addresses are ignored.
	Values ValueReader
	// RecentHistoryBytes bounds the superseded values that stay resident.
	RecentHistoryBytes int64
	// BatchKeys bounds the keys visited per lock acquisition.
	BatchKeys int
	// StepBytes bounds the bytes of one maintenance step or stream chunk.
	StepBytes int
}

// Stats is a Store's size.
type Stats struct {
	Keys          int64 // live keys
	Versions      int64 // retained versions, tombstones included
	CurrentBytes  int64 // keys, stored values and metadata of live keys
	RetainedBytes int64 // the same for all versions that are not trimmed yet
	ResidentBytes int64 // memory held by values
	// TrimmedRevision is the compact revision of the last complete trim.
	TrimmedRevision int64
	IsLoadingValues bool
}

// Store is safe for concurrent use. ApplyTxn, DeleteLeaseKeys and Compact must
// be called from one goroutine at a time.
type Store struct{}

// New returns an empty store at revision 1.
func New(config Config) *Store { return &Store{} }

// Close releases the store's memory. Later reads fail.
func (s *Store) Close() {}

// Revision returns the current revision. It does not lock.
func (s *Store) Revision() int64 { panic(unimplemented) }

// CompactRevision returns the revision of the last Compact, or -1. It does not lock.
func (s *Store) CompactRevision() int64 { panic(unimplemented) }

// Stats returns the store's size in constant time.
func (s *Store) Stats() Stats { panic(unimplemented) }

// HasCompleteHistory reports whether no import or backfill is pending.
func (s *Store) HasCompleteHistory() bool { panic(unimplemented) }

// ValidateRange returns etcd's error for a malformed request.
func ValidateRange(request *pb.RangeRequest) error { panic(unimplemented) }

// ValidateRangeStream also rejects the options that RangeStream does not support.
func ValidateRangeStream(request *pb.RangeRequest) error { panic(unimplemented) }

// ValidatePut returns etcd's error for a malformed request.
func ValidatePut(request *pb.PutRequest) error { panic(unimplemented) }

// ValidateDeleteRange returns etcd's error for a malformed request.
func ValidateDeleteRange(request *pb.DeleteRangeRequest) error { panic(unimplemented) }

// ValidateTxn returns etcd's error for a malformed request.
func ValidateTxn(request *pb.TxnRequest, maxOperations int) error { panic(unimplemented) }

// IsReadOnly reports whether both branches of request hold only Range operations.
func IsReadOnly(request *pb.TxnRequest) bool { panic(unimplemented) }

// AppendTxn appends the log encoding of a validated request.
func AppendTxn(destination []byte, request *pb.TxnRequest) []byte { panic(unimplemented) }

// AppendPut appends the encoding of a Txn whose only operation is request.
func AppendPut(destination []byte, request *pb.PutRequest) []byte { panic(unimplemented) }

// AppendDeleteRange appends the encoding of a Txn whose only operation is request.
func AppendDeleteRange(destination []byte, request *pb.DeleteRangeRequest) []byte {
	panic(unimplemented)
}

// ApplyOptions is the context of one ApplyTxn.
type ApplyOptions struct {
	NeedsResponse bool             // build a Result
	HasLease      func(int64) bool // nil accepts every lease
	RejectPuts    bool             // fail with ErrGRPCNoSpace if a branch has a Put
}

// ApplyTxn executes encoded, whose first byte is at address. The Result is nil
// unless options.NeedsResponse. An error changes nothing. It is an rpctypes
// error, the same on all members, or else a *CorruptionError.
func (s *Store) ApplyTxn(encoded []byte, address uint64, options ApplyOptions) (*Result, error) {
	panic(unimplemented)
}

// Result is the outcome of ApplyTxn. It needs no release.
type Result struct{}

// Response decompresses and reads the values of the response. Call it once,
// off the applier.
func (r *Result) Response() (*pb.TxnResponse, error) { panic(unimplemented) }

// DeleteLeaseKeys deletes the keys of leaseID in one revision, in key order,
// and returns their count.
func (s *Store) DeleteLeaseKeys(leaseID int64) int { panic(unimplemented) }

// GetLeaseKeys returns the keys attached to leaseID, in key order.
func (s *Store) GetLeaseKeys(leaseID int64) [][]byte { panic(unimplemented) }

// Compact makes revisions below revision unreadable, in constant time.
func (s *Store) Compact(revision int64) error { panic(unimplemented) }

// TrimStep frees one batch of compacted history and reports whether it did work.
func (s *Store) TrimStep() bool { panic(unimplemented) }

// LoadValuesStep makes one batch of current values resident after a restart and
// reports whether it did work.
func (s *Store) LoadValuesStep() (bool, error) { panic(unimplemented) }

// Range executes request. The header carries only the revision.
func (s *Store) Range(request *pb.RangeRequest) (*pb.RangeResponse, error) { panic(unimplemented) }

// RangeStream sends the result of request in chunks, all of one revision. Only
// the last chunk has Header, Count and More.
func (s *Store) RangeStream(request *pb.RangeRequest, send func(*pb.RangeResponse) error) error {
	panic(unimplemented)
}

// ReadTxn executes a request for which IsReadOnly is true.
func (s *Store) ReadTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) { panic(unimplemented) }

// ChangeQuery selects events for ReadChanges. The limits are checked between
// revisions; zero selects a default.
type ChangeQuery struct {
	FromRevision int64
	ToRevision   int64 // inclusive; 0 means the current revision
	MaxChanges   int   // scanned changes
	MaxBytes     int   // keys and values of returned events
	// Select runs under the store's read lock, once per change in order, and
	// must not retain key or call the store. Nil selects all, without PrevKv.
	Select func(key []byte) (isSelected, needsPrevious bool)
	// Ranges, if not empty, contain every key that Select accepts.
	Ranges []keyrange.Range
	// IncludesCompacted allows a read of compacted history that is not trimmed yet.
	IncludesCompacted bool
}

// RetainHistory postpones the trimming of revisions from fromRevision on.
func (s *Store) RetainHistory(fromRevision int64) {}

// ReadChanges returns one event per selected change of the revisions
// [query.FromRevision, nextRevision). It fails with ErrGRPCCompacted if
// FromRevision is below the compact revision.
func (s *Store) ReadChanges(query ChangeQuery) (events []*mvccpb.Event, nextRevision int64, err error) {
	panic(unimplemented)
}

// Hash returns a hash of the live keys in constant time. It is the same on all
// members at one revision.
func (s *Store) Hash() uint64 { panic(unimplemented) }

// HistoryHash is the result of HashKV.
type HistoryHash struct {
	Hash                                    uint32
	HashRevision, CompactRevision, Revision int64
}

// HashKV hashes the retained history up to revision; 0 means the current one.
func (s *Store) HashKV(revision int64) (HistoryHash, error) { panic(unimplemented) }

// View is the store's content at one revision. It keeps TrimStep from freeing
// that content, so it must be closed.
type View struct{}

// OpenView returns a view of the current revision in constant time. Call it
// between applies to pair it with a log position.
func (s *Store) OpenView() *View { panic(unimplemented) }

// Revision returns the store's revision when the view was opened.
func (v *View) Revision() int64 { panic(unimplemented) }

// CompactRevision returns the store's compact revision when the view was opened.
func (v *View) CompactRevision() int64 { panic(unimplemented) }

// Close releases the view. It may be called more than once.
func (v *View) Close() { panic(unimplemented) }

// Version is one put or delete of a key. A tombstone has only Key,
// ModRevision and Sequence.
type Version struct {
	Key, Value                                  []byte
	CreateRevision, ModRevision, Version, Lease int64
	Sequence                                    uint32 // order within ModRevision
	IsTombstone                                 bool
}

// ScanVersions calls visit, with no lock held, for the view's versions ordered
// by key and then revision: all retained ones if includeHistory, or else the
// live keys. visit may keep the slices.
func (v *View) ScanVersions(includeHistory bool, visit func(Version) error) error {
	panic(unimplemented)
}

// CheckpointWriter encodes a view's index, without values, as a series of chunks.
type CheckpointWriter struct{}

// NewCheckpointWriter returns a writer that calls visitValue (unless nil; under
// the store's read lock) for every value that the checkpoint refers to. It may
// run during an import, provided no transfer record is applied until it is done.
func (v *View) NewCheckpointWriter(visitValue func(address uint64, length int)) *CheckpointWriter {
	panic(unimplemented)
}

// AppendChunk appends the next chunk, of about Config.StepBytes at most. The
// caller frames and checksums it.
func (w *CheckpointWriter) AppendChunk(destination []byte) (chunk []byte, isLast bool) {
	panic(unimplemented)
}

// CheckpointLoader fills an empty store from a checkpoint.
type CheckpointLoader struct{}

// NewCheckpointLoader returns a loader for s, which must be empty and not shared yet.
func (s *Store) NewCheckpointLoader() *CheckpointLoader { panic(unimplemented) }

// LoadChunk loads the next chunk, which it does not retain. The store is usable
// after the last one.
func (l *CheckpointLoader) LoadChunk(chunk []byte) (isLast bool, err error) { panic(unimplemented) }

// Relocator moves values out of the segments that the cleaner frees.
type Relocator struct{}

// NewRelocator returns a scan that copies every value whose address shouldMove
// accepts through write. shouldMove runs under the read lock, write under none.
func (s *Store) NewRelocator(shouldMove func(address uint64) bool, write ValueWriter) *Relocator {
	panic(unimplemented)
}

// Step relocates one batch. After an error it may be called again.
func (r *Relocator) Step() (isDone bool, err error) { panic(unimplemented) }

// Builder fills an empty store from versions with given revisions.
type Builder struct{}

// NewBuilder returns a builder for s, which must be empty and not shared yet.
// It persists values through write, which may be nil if Config.Values is.
func (s *Store) NewBuilder(write ValueWriter) *Builder { panic(unimplemented) }

// Add adds version. The versions of one key must come in revision order; keys
// may come in any order and interleave.
func (b *Builder) Add(version Version) error { panic(unimplemented) }

// Finish sets the revisions and makes the store usable. revision may exceed
// every added one; compactRevision is -1 if there was no compaction.
func (b *Builder) Finish(revision, compactRevision int64) error { panic(unimplemented) }

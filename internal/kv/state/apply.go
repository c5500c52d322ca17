package state

import (
	"bytes"
	"fmt"
	"unsafe"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// Outcome is the effect of one entry. The caller owns its slices.
type Outcome struct {
	// Sequence and Results are set only if the entry is a batch of the local
	// incarnation and was not dropped as a duplicate. Results has one element
	// for each command.
	Sequence uint64
	Results  []Result
	// LeaseChanges lists grants, revocations and checkpoints in the order of their application.
	LeaseChanges []lease.Change
	// ExpiredLeaseCount is the number of those revocations that were expiries.
	ExpiredLeaseCount int
	// Hash is set after a hash check. The member proposes it with NewHashReportCommand.
	Hash *HashRecord
	// Mismatch is set after a hash report that differs from this member's hash.
	Mismatch *HashMismatch
}

// Result is the response to one command.
type Result struct {
	// Err is an error for the client. The command changed nothing.
	Err error
	// Revision is the revision of the key store after the command.
	Revision int64
	// Txn is set for a transaction that succeeded.
	Txn *mvcc.Result
	// Alarms is the alarm that an alarm command raised or cleared, if any.
	Alarms []Alarm
	// LeaseID and LeaseTTL are those of a granted lease, and SessionIndex is that of an opened session.
	LeaseID, LeaseTTL int64
	SessionIndex      uint64
	// IsRecorded means that the command has a request ID, and that each copy of it gets this result.
	IsRecorded bool
}

// batch is the context of the commands of one entry.
type batch struct {
	entry   *raft.Entry
	member  uint64
	isLocal bool
	outcome Outcome
	// command is the one that is being applied.
	command Command
	budget  mvcc.EntryBudget
}

// Apply executes a committed entry. Entries must arrive in order without gaps.
// localIncarnation is 0 during recovery. An error other than ErrValueNeeded means that
// this member's state or log is corrupt, and the Machine must not be used any further.
// Neither the Machine nor outcome reads entry.Data afterwards.
func (m *Machine) Apply(entry *raft.Entry, localIncarnation uint64) (outcome Outcome, err error) {
	if pool.IsPoisoning() {
		// The log would release the data too late for most tests to notice an alias.
		buffer := pool.Clone(entry.Data)
		defer buffer.Release()
		entry = &raft.Entry{Index: entry.Index, Term: entry.Term, Type: entry.Type, Data: buffer.Data, Address: entry.Address}
	}
	if err := m.loadValues(entry); err != nil {
		return Outcome{}, err
	}
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	if entry.Index != m.applied.Index+1 {
		return Outcome{}, fmt.Errorf("apply entry %d: expected index %d", entry.Index, m.applied.Index+1)
	}
	position := raft.Position{Index: entry.Index, Term: entry.Term, Configuration: m.applied.Configuration}
	switch entry.Type {
	case raft.EntryCommand:
		outcome, err = m.applyBatch(entry, localIncarnation)
	case raft.EntryConfiguration:
		if position.Configuration, err = raft.DecodeConfiguration(entry.Data); err == nil {
			m.applyRecovery(position.Configuration, entry.Term)
		}
	}
	if err != nil {
		m.failure = fmt.Errorf("apply entry %d of term %d: %w", entry.Index, entry.Term, err)
		return Outcome{}, m.failure
	}
	m.compares.finishEntry(entry)
	m.setApplied(position)
	return outcome, nil
}

func (m *Machine) applyBatch(entry *raft.Entry, localIncarnation uint64) (Outcome, error) {
	// The entry was verified on receipt, but may have waited in memory since.
	if err := VerifyBatch(entry.Data); err != nil {
		return Outcome{}, err
	}
	reader := wire.NewReader(entry.Data)
	header := readBatchHeader(reader)
	commandCount := reader.Count()
	if reader.Err() != nil || !m.sessions.admit(header, entry.Index, m.maxSessions) {
		return Outcome{}, reader.Err()
	}
	current := batch{entry: entry, member: header.Member, isLocal: header.Incarnation == localIncarnation}
	if current.isLocal {
		current.outcome.Sequence, current.outcome.Results = header.Sequence, make([]Result, commandCount)
	}
	defer m.store.ReleaseLock()
	for index := range commandCount {
		if index%mvcc.PrefetchGroupTxns == 0 {
			m.prefetchCommands(*reader, min(commandCount-index, mvcc.PrefetchGroupTxns))
		}
		command := reader.Bytes()
		result := m.applyCommand(&current, command, entry.Address+uint64(reader.Offset()-len(command)))
		if result.Err != nil && !isClientError(result.Err) {
			return Outcome{}, fmt.Errorf("command %d: %w", index, result.Err)
		}
		if current.isLocal {
			current.outcome.Results[index] = result
		}
	}
	return current.outcome, reader.Finish()
}

// prefetchCommands loads what the next commandCount commands of reader access into the CPU's cache. It may lock the store.
func (m *Machine) prefetchCommands(reader wire.Reader, commandCount int) {
	if commandCount == 1 {
		return
	}
	transactions := make([][]byte, 0, mvcc.PrefetchGroupTxns)
	ids := make([]requestid.ID, 0, requestid.MaxPrefetchedIDs)
	for range commandCount {
		command := Command(reader.Bytes())
		if encoded := command.getTxn(); encoded != nil {
			transactions = append(transactions, encoded)
		}
		if write, isIdentified, _ := readIdentity(wire.NewReader(command)); isIdentified {
			ids = append(ids, write.id)
		}
	}
	m.requests.Prefetch(ids)
	m.store.PrefetchTxns(transactions)
}

// isClientError distinguishes etcd's errors, which are the same on every
// member, from decoding and disk errors.
func isClientError(err error) bool {
	_, hasStatus := err.(interface{ GRPCStatus() *status.Status })
	return hasStatus
}

// applyCommand executes command, whose first byte is stored at address.
func (m *Machine) applyCommand(current *batch, command Command, address uint64) Result {
	current.command = command
	reader := wire.NewReader(command)
	write, isIdentified, kind := readIdentity(reader)
	if kind == kindSkipped {
		return Result{Err: ErrSkipped}
	}
	if write.fence != (requestid.Fence{}) && reader.Err() == nil {
		if err := m.requests.PassFence(write.fence, current.entry.Index); err != nil {
			return Result{Err: err}
		}
	}
	if kind == kindGuarded {
		if err := m.checkGuard(reader); err != nil {
			return Result{Err: err}
		}
		kind = reader.Byte()
	} else if requiresGuard(kind) && m.Auth().IsEnabled() {
		return Result{Err: rpctypes.ErrGRPCAuthOldRevision}
	}
	if isIdentified {
		return m.executeOnce(write, current, kind, reader, address)
	}
	return m.executeCommand(current, kind, reader, address)
}

// executeCommand executes the payload that remains in reader, whose first byte is stored at address.
func (m *Machine) executeCommand(current *batch, kind byte, reader *wire.Reader, address uint64) Result {
	if isClientWrite(kind) && m.HasAlarm(pb.AlarmType_CORRUPT) {
		return Result{Err: rpctypes.ErrGRPCCorrupt}
	}
	if kind != kindTxn {
		m.store.ReleaseLock()
	}
	rejection := m.checkAddition(current.command)
	if rejection != nil && kind != kindTxn {
		return Result{Err: rejection}
	}
	var result Result
	var logged MetadataChange
	switch kind {
	case kindTxn:
		address += uint64(reader.Offset())
		result.Txn, result.Err = m.store.ApplyTxn(reader.Raw(reader.Remaining()), address, mvcc.ApplyOptions{
			NeedsResponse: current.isLocal, HasLease: m.hasLease, Rejection: rejection, KeepsLock: true,
			CompareResults: &m.compares.current, DigestPolicy: m.getDigestPolicy(), MaxComparedKeys: m.getMaxComparedKeys(),
			Budget: m.getBudget(current), CompareHints: m.compares.hints,
		})
	case kindCompact:
		result.Err = m.store.Compact(reader.Varint())
	case kindLeaseGrant:
		result.LeaseID, result.LeaseTTL = int64(reader.Uint64()), reader.Varint()
		result.Err = m.grantLease(current, lease.Lease{ID: result.LeaseID, TTL: result.LeaseTTL, GrantIndex: current.entry.Index})
	case kindLeaseRevoke:
		result.Err = m.revokeLease(current, int64(reader.Uint64()))
	case kindLeaseExpiry:
		result.Err = m.expireLeases(current, reader)
	case kindLeaseCheckpoint:
		result.Err = m.expireLeases(current, reader)
		m.checkpointLeases(current, reader)
	case kindAlarm:
		isActive := reader.Bool()
		result.Alarms = m.setAlarm(readAlarm(reader), isActive)
	case kindDiskShortage:
		m.recordDiskShortage(readDiskShortage(reader))
	case kindLimit:
		change := limit.ReadChange(reader)
		if result.Err = m.changeLimit(change); result.Err == nil {
			logged = m.describeLimitChange(change.Subject)
		}
	case kindAuth:
		change := auth.ReadChange(reader)
		if result.Err = m.auth.ApplyFromRevision(change, m.getMinAuthRevision(change)); result.Err == nil {
			logged = m.describeAuthChange(change)
		}
	case kindTokenKey:
		result.Err = m.auth.Apply(auth.Change{Kind: auth.SetTokenKey, Secret: bytes.Clone(reader.Bytes())})
	case kindOpenSession:
		result.SessionIndex = current.entry.Index
		m.openSession(reader, current.entry.Index)
	case kindRetirement:
	case kindHashCheck:
		record := HashRecord{Index: current.entry.Index, Hash: m.computeHash()}
		m.hashCheck, current.outcome.Hash = hashCheck{local: record, reports: map[uint64]uint64{}}, &record
	case kindHashReport:
		reported := HashRecord{Index: reader.Uvarint(), Hash: reader.Uint64()}
		if mismatch := m.hashCheck.compare(current.member, reported, m.applied.Configuration); mismatch != nil {
			current.outcome.Mismatch = mismatch
		}
	default:
		reader.FailUnsupported(fmt.Sprintf("command kind %d", kind))
	}
	if err := reader.Finish(); err != nil {
		return Result{Err: err}
	}
	if (kind == kindAuth || kind == kindLimit) && result.Err == nil {
		m.logMetadataChange(current, logged)
	}
	result.Revision = m.store.GetAppliedRevision()
	return result
}

// requiresGuard reports whether only clients cause commands of kind. Members
// propose compactions and alarms on their own too.
func requiresGuard(kind byte) bool {
	return kind == kindTxn || kind == kindLeaseGrant || kind == kindLeaseRevoke || kind == kindAuth || kind == kindOpenSession
}

func isClientWrite(kind byte) bool {
	return kind == kindTxn || kind == kindLeaseGrant || kind == kindLeaseRevoke || kind == kindCompact
}

func readGuard(reader *wire.Reader) (authRevision uint64, user, leaseIDs []byte) {
	return reader.Uvarint(), reader.Bytes(), reader.Raw(8 * reader.Count())
}

// checkGuard reads a Guard and returns nil if it holds.
func (m *Machine) checkGuard(reader *wire.Reader) error {
	revision, name, encodedLeaseIDs := readGuard(reader)
	leaseIDs := wire.NewReader(encodedLeaseIDs)
	authState := m.Auth()
	if reader.Err() != nil || !authState.IsEnabled() {
		return reader.Err()
	}
	// The string avoids an allocation for each command, and is not retained.
	user, err := authState.CheckRevision(unsafe.String(unsafe.SliceData(name), len(name)), revision)
	for err == nil && leaseIDs.Remaining() > 0 {
		m.store.ReleaseLock()
		err = m.CheckLeaseAccess(authState, user, int64(leaseIDs.Uint64()), leaseStoredWrite)
	}
	return err
}

func (m *Machine) grantLease(current *batch, granted lease.Lease) error {
	switch {
	case granted.ID == 0:
		return rpctypes.ErrGRPCLeaseNotFound
	case !granted.IsValid():
		return rpctypes.ErrGRPCLeaseTTLTooLarge
	case !m.leases.Add(granted):
		return rpctypes.ErrGRPCLeaseExist
	}
	m.LeaseCounts.Granted.Add(1)
	owner := m.recordLeaseOwner(granted.ID, current.command)
	m.logMetadataChange(current, MetadataChange{Lease: lease.Change{Lease: granted}, LeaseOwner: owner})
	current.outcome.LeaseChanges = append(current.outcome.LeaseChanges, lease.Change{Lease: granted})
	return nil
}

func (m *Machine) revokeLease(current *batch, id int64) error {
	revoked, exists := m.leases.Get(id)
	if !exists {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	// The keys go first, so a reader that finds no lease finds none of its keys.
	m.store.DeleteLeaseKeys(id)
	m.leases.Remove(id)
	m.leaseOwners.Remove(id)
	m.LeaseCounts.Revoked.Add(1)
	m.logMetadataChange(current, MetadataChange{Lease: lease.Change{Lease: revoked, IsRevoked: true}})
	current.outcome.LeaseChanges = append(current.outcome.LeaseChanges, lease.Change{Lease: revoked, IsRevoked: true})
	return nil
}

// expireLeases ignores a command of another term, because the leader of the
// entry's term may have acknowledged renewals of its leases.
func (m *Machine) expireLeases(current *batch, reader *wire.Reader) error {
	isCurrentTerm := reader.Uvarint() == current.entry.Term
	for range reader.Count() {
		expired := lease.ReadLease(reader)
		if granted, exists := m.leases.Get(expired.ID); isCurrentTerm && exists && granted.GrantIndex == expired.GrantIndex {
			if err := m.revokeLease(current, expired.ID); err != nil {
				return err
			}
			current.outcome.ExpiredLeaseCount++
		}
	}
	return nil
}

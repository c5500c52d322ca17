package state

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// Command is one encoded request to the state machine: a kind byte and the
// payload that is listed with the kind. Lease IDs, member IDs and hashes take
// 8 bytes, and other integers are varints.
type Command []byte

// KindBytes is the length of a Command without its payload.
const KindBytes = 1

const (
	kindTxn             byte = iota + 1 // mvcc.AppendTxn
	kindCompact                         // revision
	kindLeaseGrant                      // ID | TTL
	kindLeaseRevoke                     // ID
	kindLeaseExpiry                     // term | lease.AppendLeases
	kindAlarm                           // active byte | member ID | type
	kindAuth                            // auth.AppendChange
	kindHashCheck                       // nothing
	kindHashReport                      // index | hash
	kindGuarded                         // auth revision | user | count | lease IDs | a command of another kind
	kindTokenKey                        // key
	kindOpenSession                     // requestid.AppendOpenRequest
	kindIdentified                      // requestid.AppendID | digest | a command of another kind
	kindRetirement                      // nothing; only after kindIdentified
	kindSkipped                         // nothing
	kindFenced                          // requestid.AppendFence | a command of another kind
	kindLimit                           // limit.AppendChange
	kindDiskShortage                    // appendDiskShortage
	kindLeaseCheckpoint                 // as kindLeaseExpiry | lease.AppendCheckpoints
)

// kindHinted precedes every other prefix: mvcc.Store.AppendCompareHints as a byte string | a command with a transaction.
const kindHinted byte = 30

// NewTxnCommand encodes a request that passed mvcc.ValidateTxn, and compresses its values.
func NewTxnCommand(request *pb.TxnRequest) Command { return AppendTxnCommand(nil, request) }

// AppendTxnCommand appends NewTxnCommand(request) to destination.
func AppendTxnCommand(destination []byte, request *pb.TxnRequest) Command {
	return mvcc.AppendTxn(append(destination, kindTxn), request)
}

// NewPutCommand encodes a transaction whose only operation is the validated request.
func NewPutCommand(request *pb.PutRequest) Command { return AppendPutCommand(nil, request) }

// AppendPutCommand appends NewPutCommand(request) to destination.
func AppendPutCommand(destination []byte, request *pb.PutRequest) Command {
	return mvcc.AppendPut(append(destination, kindTxn), request)
}

// NewDeleteRangeCommand encodes a transaction whose only operation is the validated request.
func NewDeleteRangeCommand(request *pb.DeleteRangeRequest) Command {
	return mvcc.AppendDeleteRange([]byte{kindTxn}, request)
}

// NewCompactCommand discards the history before revision.
func NewCompactCommand(revision int64) Command {
	return binary.AppendVarint([]byte{kindCompact}, revision)
}

// NewLeaseGrantCommand grants a lease. The proposer chooses a nonzero id and
// raises ttl, in seconds, to its minimum, which must be at least 1.
func NewLeaseGrantCommand(id, ttl int64) Command {
	return binary.AppendVarint(binary.LittleEndian.AppendUint64([]byte{kindLeaseGrant}, uint64(id)), ttl)
}

// NewLeaseRevokeCommand revokes the lease with id and deletes its keys.
func NewLeaseRevokeCommand(id int64) Command {
	return binary.LittleEndian.AppendUint64([]byte{kindLeaseRevoke}, uint64(id))
}

// NewLeaseExpiryCommand revokes each of leases that still has the same grant
// index. It does nothing unless its entry is of term.
func NewLeaseExpiryCommand(term uint64, leases []lease.Lease) Command {
	return lease.AppendLeases(binary.AppendUvarint([]byte{kindLeaseExpiry}, term), leases)
}

// NewAlarmCommand raises alarm if isActive is true, and otherwise clears it.
func NewAlarmCommand(alarm Alarm, isActive bool) Command {
	return appendAlarm(wire.AppendBool([]byte{kindAlarm}, isActive), alarm)
}

// NewAuthCommand changes users, roles or whether auth is enabled.
func NewAuthCommand(change auth.Change) Command {
	return auth.AppendChange([]byte{kindAuth}, change)
}

// NewTokenKeyCommand makes key the key that signs simple tokens, if auth is
// enabled and has none. It needs no Guard, because it precedes the first token.
func NewTokenKeyCommand(key []byte) Command { return wire.AppendBytes([]byte{kindTokenKey}, key) }

// NewHashCheckCommand makes every member return its state hash in Outcome.Hash.
func NewHashCheckCommand() Command { return Command{kindHashCheck} }

// NewHashReportCommand publishes the proposing member's Outcome.Hash. Every
// member compares it with its own and sets Outcome.Mismatch if they differ.
func NewHashReportCommand(record HashRecord) Command {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint([]byte{kindHashReport}, record.Index), record.Hash)
}

// Guard names the permission check that a request passed. While auth is
// enabled, Apply rejects a client's command with ErrGRPCAuthOldRevision if it
// has no Guard or if the user has lost access since the check. The command then
// had no effect, and the caller checks and proposes again.
type Guard struct {
	User         string
	AuthRevision uint64
	// LeaseIDs are the leases that the command revokes or attaches keys to.
	// Apply requires write permission for all their keys, which can change
	// after the caller's check.
	LeaseIDs []int64
}

// IsLeaseExpiry reports whether c is a result of NewLeaseExpiryCommand or NewLeaseCheckpointCommand.
func (c Command) IsLeaseExpiry() bool {
	return len(c) > 0 && (c[0] == kindLeaseExpiry || c[0] == kindLeaseCheckpoint)
}

// WithGuard returns a copy of c that is applied only if guard still holds.
func (c Command) WithGuard(guard Guard) Command { return c.AppendGuarded(nil, guard) }

// GetMaxBytes bounds what g adds to a command.
func (g Guard) GetMaxBytes() int {
	return KindBytes + 3*binary.MaxVarintLen64 + len(g.User) + 8*len(g.LeaseIDs)
}

// AppendGuarded appends c.WithGuard(guard) to guarded.
func (c Command) AppendGuarded(guarded []byte, guard Guard) Command {
	guarded = wire.AppendString(binary.AppendUvarint(append(guarded, kindGuarded), guard.AuthRevision), guard.User)
	guarded = binary.AppendUvarint(guarded, uint64(len(guard.LeaseIDs)))
	for _, id := range guard.LeaseIDs {
		guarded = binary.LittleEndian.AppendUint64(guarded, uint64(id))
	}
	return append(guarded, c...)
}

const (
	batchVersionPlain        = 1
	batchVersionWithChecksum = 2
	batchChecksumOffset      = 1
	batchChecksumEnd         = batchChecksumOffset + 4
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errCorruptedBatch = errors.New("the batch does not match its proposer's checksum")
)

// BatchHeader identifies a batch of commands, so that a batch that is proposed
// more than once is applied once.
type BatchHeader struct {
	Member uint64
	// Incarnation is random for each start of Member, and not 0.
	Incarnation uint64
	// Sequence numbers the batches of Incarnation from 1.
	Sequence uint64
	// Floor says that every batch with a lower Sequence is finished or abandoned.
	Floor uint64
	// AppliedIndex is a recent applied index of Member, read before the batch
	// was first proposed. The batch is dropped if an incarnation that was
	// active after that index has been forgotten, as it may be a duplicate.
	AppliedIndex uint64
	// HasChecksum selects batch version 2, which requires cluster version 2.
	HasChecksum bool
}

// AppendBatch appends the Data of a raft.EntryCommand:
//
//	version byte | checksum 4 bytes | member 8 bytes | incarnation 8 bytes | sequence uvarint |
//	floor uvarint | applied index uvarint | count uvarint | count * (length uvarint | command)
//
// The checksum is the CRC32C of everything after it. Version 1 has none.
func AppendBatch(destination []byte, header BatchHeader, commands []Command) []byte {
	start := len(destination)
	destination = slices.Grow(destination, GetBatchSizeBound(commands))
	if header.HasChecksum {
		destination = append(destination, batchVersionWithChecksum, 0, 0, 0, 0)
	} else {
		destination = append(destination, batchVersionPlain)
	}
	destination = binary.LittleEndian.AppendUint64(destination, header.Member)
	destination = binary.LittleEndian.AppendUint64(destination, header.Incarnation)
	for _, field := range [...]uint64{header.Sequence, header.Floor, header.AppliedIndex, uint64(len(commands))} {
		destination = binary.AppendUvarint(destination, field)
	}
	for _, command := range commands {
		destination = wire.AppendBytes(destination, command)
	}
	if data := destination[start:]; header.HasChecksum {
		binary.LittleEndian.PutUint32(data[batchChecksumOffset:], computeBatchChecksum(data))
	}
	return destination
}

// GetBatchSizeBound returns the free capacity with which AppendBatch does not allocate.
func GetBatchSizeBound(commands []Command) int {
	size := batchChecksumEnd + 16 + 4*binary.MaxVarintLen64
	for _, command := range commands {
		size += binary.MaxVarintLen32 + len(command)
	}
	return size
}

func computeBatchChecksum(data []byte) uint32 {
	return crc32.Checksum(data[batchChecksumEnd:], castagnoli)
}

// VerifyBatch returns an error if data has no valid header, or a checksum that does not match.
func VerifyBatch(data []byte) error {
	header, err := DecodeBatchHeader(data)
	if err == nil && header.HasChecksum && binary.LittleEndian.Uint32(data[batchChecksumOffset:]) != computeBatchChecksum(data) {
		return errCorruptedBatch
	}
	return err
}

// GetBatchChecksum returns the checksum of data, which passed VerifyBatch, or 0 if it has none.
func GetBatchChecksum(data []byte) uint32 {
	if data[0] != batchVersionWithChecksum {
		return 0
	}
	return binary.LittleEndian.Uint32(data[batchChecksumOffset:])
}

// DecodeBatchHeader returns the header of data, which AppendBatch wrote.
func DecodeBatchHeader(data []byte) (BatchHeader, error) {
	reader := wire.NewReader(data)
	header := readBatchHeader(reader)
	return header, reader.Err()
}

func readBatchHeader(reader *wire.Reader) BatchHeader {
	hasChecksum := reader.Version("batch", batchVersionWithChecksum) == batchVersionWithChecksum
	if hasChecksum {
		reader.Uint32()
	}
	return BatchHeader{
		HasChecksum: hasChecksum, Member: reader.Uint64(), Incarnation: reader.Uint64(),
		Sequence: reader.Uvarint(), Floor: reader.Uvarint(), AppliedIndex: reader.Uvarint(),
	}
}

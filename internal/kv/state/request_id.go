package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// IdentityBytes is what AppendIdentity adds to a command.
const IdentityBytes = KindBytes + requestid.IDBytes + 8

// MaxFenceBytes bounds what AppendFence adds to a command.
const MaxFenceBytes = KindBytes + requestid.MaxFenceBytes

// recordedErrors is indexed by requestid.Record.ErrorCode, which is stored, so it may only grow.
var recordedErrors = []error{
	nil, errUnlisted, rpctypes.ErrGRPCNoSpace, rpctypes.ErrGRPCCorrupt, rpctypes.ErrGRPCLeaseNotFound, rpctypes.ErrGRPCLeaseExist,
	rpctypes.ErrGRPCLeaseTTLTooLarge, rpctypes.ErrGRPCFutureRev, rpctypes.ErrGRPCCompacted, rpctypes.ErrGRPCKeyNotFound, mvcc.ErrTxnTooExpensive,
	limit.ErrExceeded, rpctypes.ErrGRPCRequestTooManyRequests,
}

var errUnlisted = status.Error(codes.Unknown, "steadykv: the write failed and changed nothing")

// NewOpenSessionCommand opens a session of request IDs. It requires cluster version 2, or 5 with a requestid.Proxy.
func NewOpenSessionCommand(request requestid.OpenRequest) Command {
	return requestid.AppendOpenRequest([]byte{kindOpenSession}, request)
}

// AppendIdentity starts a command that is applied at most once for id. A client's write, which
// may be guarded, must follow. digest covers its user and request. It requires cluster version 2.
func AppendIdentity(destination []byte, id requestid.ID, digest uint64) []byte {
	return binary.LittleEndian.AppendUint64(requestid.AppendID(append(destination, kindIdentified), id), digest)
}

// NewRetirementCommand uses id for a command without effect, so that its write is rejected from then
// on. It fails with requestid.ErrSlotReused if that write came first. It requires cluster version 3.
func NewRetirementCommand(id requestid.ID) Command {
	return append(AppendIdentity(nil, id, 0), kindRetirement)
}

// HasSession reports whether session is open. It waits for the entry that is being applied.
func (m *Machine) HasSession(session requestid.Session) bool {
	m.applyMutex.Lock()
	defer m.applyMutex.Unlock()
	return m.requests.HasSession(session)
}

// AppendFence starts a command that is applied only if it passes fence. The output of
// AppendIdentity or a client's write must follow. It requires cluster version 4.
func AppendFence(destination []byte, fence requestid.Fence) []byte {
	return requestid.AppendFence(append(destination, kindFenced), fence)
}

// identity has the arguments of AppendFence and AppendIdentity, or zero values.
type identity struct {
	fence  requestid.Fence
	id     requestid.ID
	digest uint64
}

// readIdentity reads the start of a command up to its next kind byte.
func readIdentity(reader *wire.Reader) (write identity, isIdentified bool, kind byte) {
	if kind = reader.Byte(); kind == kindHinted {
		_, kind = reader.Bytes(), reader.Byte()
	}
	if kind == kindFenced {
		write.fence, kind = requestid.ReadFence(reader), reader.Byte()
	}
	if kind != kindIdentified {
		return write, false, kind
	}
	write.id, write.digest = requestid.ReadID(reader), reader.Uint64()
	return write, true, reader.Byte()
}

// CountSessionSlots returns the slots of all sessions of request IDs.
func (m *Machine) CountSessionSlots() int64 { return m.sessionSlotCount.Load() }

func (m *Machine) openSession(reader *wire.Reader, index uint64) {
	if request := requestid.ReadOpenRequest(reader); reader.Err() == nil {
		m.requests.OpenForProxy(requestid.Session{Index: index, Secret: request.Secret}, request.SlotCount, m.maxSessionSlots, request.Proxy)
		m.sessionSlotCount.Store(int64(m.requests.CountSlots()))
	}
}

// executeOnce is executeCommand, unless the slot of write has the result of an earlier copy.
func (m *Machine) executeOnce(write identity, current *batch, kind byte, reader *wire.Reader, address uint64) Result {
	record, isRepeated, rejection := m.requests.Admit(write.id, write.digest, current.entry.Index)
	if rejection != nil {
		return Result{Err: rejection}
	}
	if isRepeated {
		result := Result{Err: errUnlisted, Revision: record.Revision, LeaseID: record.LeaseID, LeaseTTL: record.LeaseTTL, IsRecorded: true}
		if int(record.ErrorCode) < len(recordedErrors) {
			result.Err = recordedErrors[record.ErrorCode]
		}
		if kind == kindTxn && result.Err == nil && current.isLocal {
			result.Txn = m.store.RepeatTxn(reader.Raw(reader.Remaining()), record.Revision, record.HasChanges)
		}
		return result
	}
	previousRevision := m.store.GetAppliedRevision()
	result := m.executeCommand(current, kind, reader, address)
	record.Revision, record.HasChanges = result.Revision, result.Revision != previousRevision
	record.LeaseID, record.LeaseTTL, result.IsRecorded = result.LeaseID, result.LeaseTTL, true
	if result.Err != nil {
		record.ErrorCode = byte(max(1, slices.IndexFunc(recordedErrors, func(listed error) bool { return errors.Is(result.Err, listed) })))
	}
	return result
}

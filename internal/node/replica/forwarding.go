package replica

import (
	"cmp"
	"encoding/binary"
	"time"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
)

// A leader sends each entry to every follower, so its interface is the first to fill. While it is full
// (egress_monitor.go), the leader lets followers carry the data. See journal/entry-forwarding.md.
//
//  1. For each entry in its appends, the leader selects a forwarder and sends it an order (forwarding_planner.go).
//     That is normally the proposer, and for a voter that lags it is any follower with the entry.
//  2. The forwarder sends a copy to the other receivers of the entry, without waiting for its own log (entry_forwarder.go).
//  3. The appends have a reference instead of the data. A follower holds an append, and those after
//     it, until it has the copies. It tells the leader of a copy that is late (entry_resolver.go).
//  4. The leader sends a late copy itself if it is lost, or if it excludes the forwarder (forwarding_followers.go).
//
// The invariants are:
//
//   - The Raft core sends and receives only complete entries, so it acknowledges no entry whose data is not durable.
//     To the core, a held append is delayed, and one that is never completed is lost.
//   - A reference is replaced only by the data of its entry. Index and term identify that, as they do for Raft.
//     A proposer supplies the data only for a batch without skipped commands, of which there is one encoding.
//     The proposer's checksum detects corruption at each hop, and identifies nothing.
//   - Progress needs no forwarder. The leader supplies every copy that blocks a follower for stuckBlockedDuration,
//     and it sends by reference only what it has in memory.
//   - Copies and held appends are bounded in size and age, and nothing of this is stored.
//   - A leader begins only after cluster version 4 is committed.

const (
	// copyTimeout is how long the first held append waits before all are dropped.
	copyTimeout = time.Second

	defaultMinForwardedBytes = 1 << 10
	defaultMinForwardingRate = 2 << 20
	defaultMaxEgressDelay    = 15 * time.Millisecond
)

// ForwardingConfig says when followers carry the leader's entries. A zero field selects the default.
type ForwardingConfig struct {
	// MinEntryBytes is the size of the smallest entry that is forwarded.
	MinEntryBytes int
	// MinBytesPerSecond is the least rate of entries, summed over the followers, that can fill an interface.
	MinBytesPerSecond int
	// MaxEgressDelay, plus two round trips, is the age of an unacknowledged message from which its link has a queue.
	MaxEgressDelay time.Duration
}

func (c ForwardingConfig) withDefaults() ForwardingConfig {
	return ForwardingConfig{
		MinEntryBytes:     cmp.Or(c.MinEntryBytes, defaultMinForwardedBytes),
		MinBytesPerSecond: cmp.Or(c.MinBytesPerSecond, defaultMinForwardingRate),
		MaxEgressDelay:    cmp.Or(c.MaxEgressDelay, defaultMaxEgressDelay),
	}
}

// ForwardingCounters count entries since the start of the process.
type ForwardingCounters struct {
	// Delegated entries got a forwarder from this leader, and Supplied copies were then requested from it.
	Delegated, Supplied uint64
	// Forwarded entries were sent on by this follower, and Resolved references were replaced on it.
	Forwarded, Resolved uint64
}

// entryKey identifies an entry in the log of the process with leaderIncarnation. Its encoding is:
//
//	leader's incarnation uint64 | term uvarint | index uvarint
type entryKey struct{ leaderIncarnation, term, index uint64 }

const maxEntryKeyBytes = 8 + 2*binary.MaxVarintLen64

func appendEntryKey(destination []byte, key entryKey) []byte {
	destination = binary.LittleEndian.AppendUint64(destination, key.leaderIncarnation)
	return binary.AppendUvarint(binary.AppendUvarint(destination, key.term), key.index)
}

func readEntryKey(reader *wire.Reader) entryKey {
	return entryKey{reader.Uint64(), reader.Uvarint(), reader.Uvarint()}
}

// entryReference replaces the Data of a command entry in an append. No batch starts with its first byte.
//
//	0 byte | forwarder uint64 | the batch's checksum uint32
type entryReference struct {
	forwarder uint64
	checksum  uint32
}

const entryReferenceBytes = 1 + 8 + 4

func encodeReference(reference entryReference) []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 1, entryReferenceBytes), reference.forwarder)
	return binary.LittleEndian.AppendUint32(data, reference.checksum)
}

func isReference(entry *raft.Entry) bool {
	return entry.Type == raft.EntryCommand && len(entry.Data) == entryReferenceBytes && entry.Data[0] == 0
}

// decodeReference requires isReference.
func decodeReference(entry *raft.Entry) entryReference {
	return entryReference{binary.LittleEndian.Uint64(entry.Data[1:]), binary.LittleEndian.Uint32(entry.Data[9:])}
}

// forwardOrder tells its receiver to send an entry to targets. Its encoding is:
//
//	entryKey | count uvarint | count * target uint64 | proposer's incarnation uint64 | sequence uvarint | batch
type forwardOrder struct {
	key     entryKey
	targets []uint64
	// Without data, the receiver has the entry, or it has proposed the batch with incarnation and sequence.
	incarnation, sequence uint64
	data                  []byte
}

// getHeaderSizeBound bounds the encoding without data.
func (o *forwardOrder) getHeaderSizeBound() int {
	return maxEntryKeyBytes + 2*binary.MaxVarintLen64 + 8*len(o.targets) + 8
}

// appendOrderHeader appends the encoding of order without its data.
func appendOrderHeader(destination []byte, order *forwardOrder) []byte {
	destination = binary.AppendUvarint(appendEntryKey(destination, order.key), uint64(len(order.targets)))
	for _, id := range order.targets {
		destination = binary.LittleEndian.AppendUint64(destination, id)
	}
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(destination, order.incarnation), order.sequence)
}

// decodeForwardOrder returns an order whose data aliases payload.
func decodeForwardOrder(payload []byte) (forwardOrder, error) {
	reader := wire.NewReader(payload)
	order := forwardOrder{key: readEntryKey(reader)}
	order.targets = make([]uint64, reader.Count())
	for index := range order.targets {
		order.targets[index] = reader.Uint64()
	}
	order.incarnation, order.sequence = reader.Uint64(), reader.Uvarint()
	order.data = reader.Raw(reader.Remaining())
	return order, reader.Err()
}

// copyRequest tells the leader that receiver lacks a copy from forwarder. Either of them sends it. Its encoding is:
//
//	entryKey | receiver uint64 | forwarder uint64 | cause byte
type copyRequest struct {
	key                 entryKey
	receiver, forwarder uint64
	cause               copyCause
}

// copyCause says why a copy is requested.
type copyCause byte

const (
	// copyLate may be in a queue.
	copyLate copyCause = iota
	// copyBlocking is late, and its receiver has completed no append for minBlockedDuration.
	copyBlocking
	// copyLost has a forwarder that is unresponsive or cannot send it.
	copyLost
	// copyStuck is copyBlocking for stuckBlockedDuration.
	copyStuck
)

const maxCopyRequestBytes = maxEntryKeyBytes + 2*8 + 1

func appendCopyRequest(destination []byte, request copyRequest) []byte {
	destination = binary.LittleEndian.AppendUint64(appendEntryKey(destination, request.key), request.receiver)
	destination = binary.LittleEndian.AppendUint64(destination, request.forwarder)
	return append(destination, byte(request.cause))
}

func decodeCopyRequest(payload []byte) (copyRequest, error) {
	reader := wire.NewReader(payload)
	request := copyRequest{readEntryKey(reader), reader.Uint64(), reader.Uint64(), copyCause(reader.Byte())}
	return request, reader.Finish()
}

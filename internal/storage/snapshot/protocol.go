// Package snapshot brings a member's state machine up to date from a peer when
// the leader's log no longer reaches back to it. journal/catch-up-transfer.md describes the
// phases.
//
// Receiver, Source and Stream are deterministic steps without I/O. One request
// opens a Stream, whose responses cover the rest of the key space and must be
// delivered in order; it can be abandoned at any point. Client and Serve run
// them over connections.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// Both messages start with a version byte and end with a 4-byte CRC32C of
// everything before it. Integers are varints.
//
//	request   is-final byte | minimum index | imported index | imported term |
//	          mvcc.ChunkRequest
//	response  body kind byte | is-last byte | covered keys | remaining keys |
//	          changed bytes | applied bytes | body
const protocolVersion = 1

const (
	bodyRecord = iota + 1
	bodyCompressedRecord
	// bodyRejection is the text of the source's error.
	bodyRejection
)

const (
	checksumBytes = 4
	// maxMessageBytes bounds a message and a decompressed record. It exceeds a
	// chunk plus the largest value that a request can carry.
	maxMessageBytes = 256 << 20
)

// ErrRejected is wrapped by the error for a response in which the source says
// that it cannot serve the request. Another source may be able to.
var ErrRejected = errors.New("the source refused the catch-up request")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendChecksum(message []byte) []byte {
	return binary.LittleEndian.AppendUint32(message, crc32.Checksum(message, castagnoli))
}

// openMessage returns a reader of the fields, which has failed if the version
// or the checksum is wrong.
func openMessage(message []byte) *wire.Reader {
	end := max(len(message)-checksumBytes, 0)
	reader := wire.NewReader(message[:end])
	// A corrupted version byte must not pass for a later release's.
	if end > 0 && crc32.Checksum(message[:end], castagnoli) != binary.LittleEndian.Uint32(message[end:]) {
		reader.Fail("checksum mismatch")
	}
	reader.Version("protocol", protocolVersion)
	return reader
}

type request struct {
	// isFinal asks for one consistent state, at minIndex or later, with its metadata.
	isFinal                     bool
	minIndex                    uint64
	importedIndex, importedTerm uint64
	chunks                      mvcc.ChunkRequest
}

func (r *request) encode() []byte {
	message := wire.AppendBool([]byte{protocolVersion}, r.isFinal)
	for _, field := range []uint64{r.minIndex, r.importedIndex, r.importedTerm} {
		message = binary.AppendUvarint(message, field)
	}
	return appendChecksum(r.chunks.Append(message))
}

func decodeRequest(message []byte) (request, error) {
	reader := openMessage(message)
	decoded := request{
		isFinal: reader.Bool(), minIndex: reader.Uvarint(), importedIndex: reader.Uvarint(), importedTerm: reader.Uvarint(),
		chunks: mvcc.ReadChunkRequest(reader),
	}
	if err := reader.Finish(); err != nil {
		return request{}, fmt.Errorf("decode catch-up request: %w", err)
	}
	return decoded, nil
}

type response struct {
	bodyKind byte
	// summary.IsLast marks the end of the stream.
	summary mvcc.ChunkSummary
	// appliedBytes is the source's mvcc.Stats.AppliedBytes.
	appliedBytes int64
	body         []byte
}

// maxResponseHeaderBytes covers every field but the body.
const maxResponseHeaderBytes = 3 + 4*binary.MaxVarintLen64 + checksumBytes

func (r *response) encode() []byte {
	message := append(make([]byte, 0, maxResponseHeaderBytes+len(r.body)), protocolVersion, r.bodyKind)
	message = wire.AppendBool(message, r.summary.IsLast)
	for _, field := range []int64{r.summary.CoveredKeys, r.summary.RemainingKeys, r.summary.ChangedBytes, r.appliedBytes} {
		message = binary.AppendVarint(message, field)
	}
	return appendChecksum(append(message, r.body...))
}

func decodeResponse(message []byte) (response, error) {
	reader := openMessage(message)
	decoded := response{
		bodyKind:     reader.Byte(),
		summary:      mvcc.ChunkSummary{IsLast: reader.Bool(), CoveredKeys: reader.Varint(), RemainingKeys: reader.Varint(), ChangedBytes: reader.Varint()},
		appliedBytes: reader.Varint(),
	}
	if decoded.bodyKind < bodyRecord || decoded.bodyKind > bodyRejection {
		reader.Fail("unknown body kind")
	}
	decoded.body = reader.Raw(reader.Remaining())
	if err := reader.Finish(); err != nil {
		return response{}, fmt.Errorf("decode catch-up response: %w", err)
	}
	return decoded, nil
}

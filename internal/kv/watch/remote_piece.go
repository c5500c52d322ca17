package watch

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// A member reads the pieces of an unloaded response that lies in its gap from a peer. The
// notation is that of remote.go. A release without these messages answers with an error.
//
//	request   byte version 2, uv revision, uv sequence, uv last revision, boolean
//	          previous values, bytes key, bytes range_end
//	response  byte version 2, uv next revision, uv next sequence, uv event count,
//	          for each: bytes mvccpb.Event
const remotePieceVersion = 2

// maxUnmatchedGroups is the most ranges of a scan that each ask a peer for their part of a large revision.
const maxUnmatchedGroups = 16

// needsRemoteRead reports whether err means that only a peer has the history.
func (h *Hub) needsRemoteRead(err error) bool {
	return h.config.FetchRemote != nil && errors.Is(err, mvcc.ErrHistoryUnavailable)
}

// encodePiecePosition returns the start of both messages.
func encodePiecePosition(key pieceKey) []byte {
	return binary.AppendUvarint(binary.AppendUvarint([]byte{remotePieceVersion}, uint64(key.revision)), uint64(key.sequence))
}

func readPiecePosition(reader *wire.Reader, key *pieceKey) {
	key.revision = readRevision(reader)
	sequence := reader.Uvarint()
	key.sequence = uint32(sequence)
	if key.revision < 1 || sequence > math.MaxUint32 {
		reader.Fail(fmt.Sprintf("revision %d or sequence %d is out of range", key.revision, sequence))
	}
}

func encodePieceRequest(key pieceKey) []byte {
	data := wire.AppendBool(binary.AppendUvarint(encodePiecePosition(key), uint64(key.lastRevision)), key.filter.needsPrevious)
	return wire.AppendBytes(wire.AppendBytes(data, []byte(key.key)), []byte(key.rangeEnd))
}

func decodePieceRequest(data []byte) (key pieceKey, err error) {
	reader := newRemoteReader(data, remotePieceVersion)
	readPiecePosition(reader, &key)
	key.lastRevision, key.filter.needsPrevious = readRevision(reader), reader.Bool()
	key.key, key.rangeEnd = string(reader.Bytes()), string(reader.Bytes())
	if key.lastRevision < key.revision {
		reader.Fail("empty revision range")
	}
	return key, reader.Finish()
}

// decodePieceResponse rejects a response that does not advance key or has events outside its revisions.
func decodePieceResponse(data []byte, key pieceKey) (page historyPage, next pieceKey, err error) {
	reader, next := newRemoteReader(data, remotePieceVersion), key
	readPiecePosition(reader, &next)
	if next.revision < key.revision || next.revision == key.revision && next.sequence <= key.sequence || next.revision > key.lastRevision+1 {
		reader.Fail(fmt.Sprintf("next revision %d and sequence %d do not answer the request", next.revision, next.sequence))
	}
	page.events = readRemoteEvents(reader, key.revision, min(next.revision, key.lastRevision))
	return page, next, reader.Finish()
}

// fetchPieceEvents is readPieceEvents on a peer.
func (h *Hub) fetchPieceEvents(key pieceKey) (page historyPage, next pieceKey, err error) {
	data, err := h.config.FetchRemote(context.Background(), encodePieceRequest(key))
	if err != nil {
		// The error is not wrapped, because a peer's compaction may not have happened here yet.
		return page, next, fmt.Errorf("fetch revision %d from a peer: %s", key.revision, err.Error())
	}
	return decodePieceResponse(data, key)
}

// matchRemoteRevision is matchRevision on a peer. It fetches all events of revision.
func (h *Hub) matchRemoteRevision(watched *index, revision int64) ([]bucketID, error) {
	var matches []bucketID
	isMatched := map[bucketID]bool{}
	for key := (pieceKey{rangeEnd: "\x00", revision: revision, lastRevision: revision}); key.revision == revision; {
		page, next, err := h.fetchPieceEvents(key)
		if err != nil {
			return nil, err
		}
		for _, event := range page.events {
			matches = watched.appendMatches(matches[:0], event.Kv.Key)
			for _, id := range matches {
				isMatched[id] = true
			}
		}
		key = next
	}
	return slices.Sorted(maps.Keys(isMatched)), nil
}

func (h *Hub) serveRemotePiece(data []byte) ([]byte, error) {
	key, err := decodePieceRequest(data)
	if err != nil {
		return nil, fmt.Errorf("history request: %w", err)
	}
	if revision := h.config.Source.Revision(); revision < key.lastRevision {
		return nil, fmt.Errorf("history request up to revision %d: this member is at revision %d", key.lastRevision, revision)
	}
	storage := stepStorages.Get().(*stepStorage)
	defer stepStorages.Put(storage)
	page, next, err := h.readPieceEvents(storage, key)
	if page.lost != nil {
		err = mvcc.ErrDamaged
	}
	if err != nil {
		return nil, fmt.Errorf("history request from revision %d: %w", key.revision, err)
	}
	return appendRemoteEvents(encodePiecePosition(next), page.events)
}

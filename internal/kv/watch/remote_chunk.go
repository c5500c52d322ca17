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

// A member reads the chunks of an unloaded response that lies in its gap from a peer. The
// notation is that of remote.go. A release without these messages answers with an error.
//
//	request   byte version 2, uv revision, uv sequence, uv last revision, boolean
//	          previous values, bytes key, bytes range_end
//	response  byte version 2, uv next revision, uv next sequence, uv event count,
//	          for each: bytes mvccpb.Event
const remoteChunkVersion = 2

// maxUnmatchedGroups is the most ranges of a scan that each ask a peer for their part of a large revision.
const maxUnmatchedGroups = 16

// needsRemoteRead reports whether err means that only a peer has the history.
func (h *Hub) needsRemoteRead(err error) bool {
	return h.config.FetchRemote != nil && errors.Is(err, mvcc.ErrHistoryUnavailable)
}

// encodeChunkPosition returns the start of both messages.
func encodeChunkPosition(key chunkKey) []byte {
	return binary.AppendUvarint(binary.AppendUvarint([]byte{remoteChunkVersion}, uint64(key.revision)), uint64(key.sequence))
}

func readChunkPosition(reader *wire.Reader, key *chunkKey) {
	key.revision = readRevision(reader)
	sequence := reader.Uvarint()
	key.sequence = uint32(sequence)
	if key.revision < 1 || sequence > math.MaxUint32 {
		reader.Fail(fmt.Sprintf("revision %d or sequence %d is out of range", key.revision, sequence))
	}
}

func encodeChunkRequest(key chunkKey) []byte {
	data := wire.AppendBool(binary.AppendUvarint(encodeChunkPosition(key), uint64(key.lastRevision)), key.filter.needsPrevious)
	return wire.AppendBytes(wire.AppendBytes(data, []byte(key.key)), []byte(key.rangeEnd))
}

func decodeChunkRequest(data []byte) (key chunkKey, err error) {
	reader := newRemoteReader(data, remoteChunkVersion)
	readChunkPosition(reader, &key)
	key.lastRevision, key.filter.needsPrevious = readRevision(reader), reader.Bool()
	key.key, key.rangeEnd = string(reader.Bytes()), string(reader.Bytes())
	if key.lastRevision < key.revision {
		reader.Fail("empty revision range")
	}
	return key, reader.Finish()
}

// decodeChunkResponse rejects a response that does not advance key or has events outside its revisions.
func decodeChunkResponse(data []byte, key chunkKey) (page historyPage, next chunkKey, err error) {
	reader, next := newRemoteReader(data, remoteChunkVersion), key
	readChunkPosition(reader, &next)
	if next.revision < key.revision || next.revision == key.revision && next.sequence <= key.sequence || next.revision > key.lastRevision+1 {
		reader.Fail(fmt.Sprintf("next revision %d and sequence %d do not answer the request", next.revision, next.sequence))
	}
	page.events = readRemoteEvents(reader, key.revision, min(next.revision, key.lastRevision))
	return page, next, reader.Finish()
}

// fetchChunkEvents is readChunkEvents on a peer.
func (h *Hub) fetchChunkEvents(key chunkKey) (page historyPage, next chunkKey, err error) {
	data, err := h.config.FetchRemote(context.Background(), encodeChunkRequest(key))
	if err != nil {
		// The error is not wrapped, because a peer's compaction may not have happened here yet.
		return page, next, fmt.Errorf("fetch revision %d from a peer: %s", key.revision, err.Error())
	}
	return decodeChunkResponse(data, key)
}

// matchRemoteRevision is matchRevision on a peer. It fetches all events of revision.
func (h *Hub) matchRemoteRevision(watched *index, revision int64) ([]bucketID, error) {
	var matches []bucketID
	isMatched := map[bucketID]bool{}
	for key := (chunkKey{rangeEnd: "\x00", revision: revision, lastRevision: revision}); key.revision == revision; {
		page, next, err := h.fetchChunkEvents(key)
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

func (h *Hub) serveRemoteChunk(data []byte) ([]byte, error) {
	key, err := decodeChunkRequest(data)
	if err != nil {
		return nil, fmt.Errorf("history request: %w", err)
	}
	if revision := h.config.Source.Revision(); revision < key.lastRevision {
		return nil, fmt.Errorf("history request up to revision %d: this member is at revision %d", key.lastRevision, revision)
	}
	storage := stepStorages.Get().(*stepStorage)
	defer stepStorages.Put(storage)
	page, next, err := h.readChunkEvents(storage, key)
	if page.lost != nil {
		err = mvcc.ErrCorrupted
	}
	if err != nil {
		return nil, fmt.Errorf("history request from revision %d: %w", key.revision, err)
	}
	return appendRemoteEvents(encodeChunkPosition(next), page.events)
}

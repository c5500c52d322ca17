package watch

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

// A member that lacks history reads it from a peer with these messages. uv is a
// uvarint, and bytes is a uv length followed by that many bytes.
//
//	request   byte version 1, uv from revision, uv to revision, boolean previous
//	          values, uv range count (0 selects all keys), for each: bytes key,
//	          bytes range_end
//	response  byte version 1, uv compact revision, uv next revision, uv event
//	          count, for each: bytes mvccpb.Event
//
// A next revision equal to the from revision says that this revision is large.
// remote_chunk.go has the messages that read it.
const remoteVersion = 1

type remoteRequest struct {
	from, to      int64
	needsPrevious bool
	ranges        []keyrange.Range
}

func encodeRemoteRequest(request remoteRequest) []byte {
	data := binary.AppendUvarint([]byte{remoteVersion}, uint64(request.from))
	data = binary.AppendUvarint(data, uint64(request.to))
	data = binary.AppendUvarint(wire.AppendBool(data, request.needsPrevious), uint64(len(request.ranges)))
	for _, keys := range request.ranges {
		data = wire.AppendBytes(wire.AppendBytes(data, keys.Key), keys.End)
	}
	return data
}

func newRemoteReader(data []byte, version byte) *wire.Reader {
	reader := wire.NewReader(data)
	if reader.Byte() != version {
		reader.Fail("unsupported history message version")
	}
	return reader
}

func readRevision(reader *wire.Reader) int64 {
	revision := reader.Uvarint()
	if revision >= math.MaxInt64 {
		reader.Fail("revision out of range")
	}
	return int64(revision)
}

func decodeRemoteRequest(data []byte) (remoteRequest, error) {
	reader := newRemoteReader(data, remoteVersion)
	request := remoteRequest{from: readRevision(reader), to: readRevision(reader), needsPrevious: reader.Bool()}
	if request.from < 1 || request.to < request.from {
		reader.Fail("empty revision range")
	}
	for range reader.Count() {
		request.ranges = append(request.ranges, keyrange.Range{Key: reader.Bytes(), End: reader.Bytes()})
	}
	return request, reader.Finish()
}

func encodePage(page historyPage) ([]byte, error) {
	data := binary.AppendUvarint([]byte{remoteVersion}, uint64(page.compactRevision))
	return appendRemoteEvents(binary.AppendUvarint(data, uint64(page.nextRevision)), page.events)
}

func appendRemoteEvents(data []byte, events []*mvccpb.Event) ([]byte, error) {
	data = binary.AppendUvarint(data, uint64(len(events)))
	for _, event := range events {
		var err error
		if data, err = (proto.MarshalOptions{}).MarshalAppend(binary.AppendUvarint(data, uint64(proto.Size(event))), event); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// decodePage decodes the response to a request for the revisions from to to. It
// rejects one that is outside them or has events out of order.
func decodePage(data []byte, from, to int64) (historyPage, error) {
	reader := newRemoteReader(data, remoteVersion)
	page := historyPage{compactRevision: readRevision(reader), nextRevision: readRevision(reader)}
	if page.compactRevision <= from && (page.compactRevision != 0 || page.nextRevision < from || page.nextRevision > to+1) {
		reader.Fail(fmt.Sprintf("compact revision %d and next revision %d do not answer the request", page.compactRevision, page.nextRevision))
	}
	page.events = readRemoteEvents(reader, from, page.nextRevision-1)
	page.isNextLarge = page.compactRevision == 0 && page.nextRevision == from
	return page, reader.Finish()
}

// readRemoteEvents fails reader unless the events are in order and within the revisions from to to.
func readRemoteEvents(reader *wire.Reader, from, to int64) (events []*mvccpb.Event) {
	for range reader.Count() {
		event := &mvccpb.Event{}
		if err := proto.Unmarshal(reader.Bytes(), event); err != nil || event.Kv == nil || event.Kv.ModRevision < from || event.Kv.ModRevision > to {
			reader.Fail("invalid event")
			break
		}
		events, from = append(events, event), event.Kv.ModRevision
	}
	return events
}

func (c *scan) readRemote(ctx context.Context, to int64) (historyPage, error) {
	needsPrevious := slices.ContainsFunc(c.groups, c.needsPrevious)
	data, err := c.hub.config.FetchRemote(ctx, encodeRemoteRequest(remoteRequest{c.cursor, to, needsPrevious, c.listRanges()}))
	if err != nil {
		return historyPage{}, fmt.Errorf("fetch from a peer: %w", err)
	}
	return decodePage(data, c.cursor, to)
}

// ServeRemote answers a peer's Config.FetchRemote from the local store. It reads
// one bounded step of history, and may block on the disk.
func (h *Hub) ServeRemote(data []byte) ([]byte, error) {
	if len(data) > 0 && data[0] == remoteChunkVersion {
		return h.serveRemoteChunk(data)
	}
	request, err := decodeRemoteRequest(data)
	if err != nil {
		return nil, fmt.Errorf("history request: %w", err)
	}
	revision := h.config.Source.Revision()
	if revision < request.from {
		return nil, fmt.Errorf("history request from revision %d: this member is at revision %d", request.from, revision)
	}
	selection, storage := h.newScan(request.from), stepStorages.Get().(*stepStorage)
	defer stepStorages.Put(storage)
	defer selection.trimReaders(func(*reader) bool { return false })
	for _, keys := range request.ranges {
		selection.addReader(keys, reader{needsPrevious: request.needsPrevious})
	}
	if len(request.ranges) == 0 {
		selection.addReader(keyrange.Range{End: []byte(unboundedEnd)}, reader{needsPrevious: request.needsPrevious})
	}
	page, err := selection.readLocal(storage, request.ranges, min(request.to, revision))
	if page.lost != nil {
		err = mvcc.ErrCorrupted
	}
	if err != nil {
		return nil, fmt.Errorf("history request from revision %d: %w", request.from, err)
	}
	return encodePage(page)
}

package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// A segment is a full or an incremental backup of package archive. It has the compact format, with
// segmentMagic, and with this first record:
//
//	cluster ID 8 bytes | start point | end point | compact revision varint | count uvarint |
//	count * state.AppendMetadataChange | state.AppendCapture or nothing
//
// A point is:
//
//	index uvarint | revision varint | gap end varint | key hash 8 bytes | metadata hash 8 bytes
//
// A full backup has the versions that are retained at its compact revision, and an increment has all
// changes after its start. Both are in revision order.
const segmentMagic = "steadykv series\n"

// A member sends a segment with streamMagic. Its records are not in a zstd frame, and its values are as
// mvcc stores them. Decoding and compressing them takes most of the time, and is left to the receiver.
const streamMagic = "steadykv stream\n"

// Point identifies a cluster's state between two log entries.
type Point struct {
	Index    uint64
	Revision int64
	// GapEnd is that of the latest revision gap, so it changes whenever the cluster may have lost writes.
	GapEnd int64
	// KeyHash is mvcc.Store.Hash, and MetadataHash is state.Metadata.ComputeBackupHash.
	KeyHash, MetadataHash uint64
}

// SegmentHeader describes a segment.
type SegmentHeader struct {
	ClusterID uint64
	// Start is zero in a full backup.
	Start, End      Point
	CompactRevision int64
	// Capture is the state at End. If it is nil, Changes lead from the metadata at Start to that at End.
	Capture *state.Capture
	Changes []state.MetadataChange
}

func appendPoint(destination []byte, point Point) []byte {
	destination = binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(destination, point.Index), point.Revision), point.GapEnd)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(destination, point.KeyHash), point.MetadataHash)
}

func readPoint(reader *wire.Reader) Point {
	point := Point{Index: reader.Uvarint(), Revision: reader.Varint(), GapEnd: reader.Varint(), KeyHash: reader.Uint64(), MetadataHash: reader.Uint64()}
	if point.Revision < 0 {
		reader.Fail(fmt.Sprintf("negative revision %d", point.Revision))
	}
	return point
}

func appendSegmentHeader(destination []byte, header SegmentHeader) []byte {
	destination = appendPoint(appendPoint(binary.LittleEndian.AppendUint64(destination, header.ClusterID), header.Start), header.End)
	destination = binary.AppendUvarint(binary.AppendVarint(destination, header.CompactRevision), uint64(len(header.Changes)))
	for _, change := range header.Changes {
		destination = state.AppendMetadataChange(destination, change)
	}
	if header.Capture != nil {
		destination = state.AppendCapture(destination, header.Capture)
	}
	return destination
}

// decodeSegmentHeader returns a header that may alias record.
func decodeSegmentHeader(record []byte) (header SegmentHeader, err error) {
	reader := wire.NewReader(record)
	header = SegmentHeader{ClusterID: reader.Uint64(), Start: readPoint(reader), End: readPoint(reader), CompactRevision: reader.Varint()}
	for count := reader.Count(); count > 0 && reader.Err() == nil; count-- {
		header.Changes = append(header.Changes, state.ReadMetadataChange(reader))
	}
	if reader.Err() != nil || reader.Remaining() == 0 {
		return header, reader.Err()
	}
	header.Capture, err = state.DecodeCapture(reader.Raw(reader.Remaining()))
	return header, err
}

// SegmentStream is a segment that a member is sending.
type SegmentStream struct {
	// Header is verified only when WriteSegment returns nil.
	Header  SegmentHeader
	records *recordReader
}

// OpenSegmentStream reads the header of the output of WriteSegmentStream.
func OpenSegmentStream(source io.Reader) (*SegmentStream, error) {
	stream := &SegmentStream{records: newRecordReader(NewVerifyingReader(source))}
	err := readEnvelopeHeader(stream.records.source, streamMagic)
	if err == nil {
		stream.Header, err = readSegmentHeader(stream.records)
	}
	return stream, err
}

// WriteSegment reads the rest of s, and writes what ReadSegment reads. It writes no trailer unless s is intact.
func (s *SegmentStream) WriteSegment(destination io.Writer) error {
	var decoder mvcc.ValueDecoder
	threadCount := countEncoderThreads()
	if s.Header.Start == (Point{}) {
		// A full backup leaves processors to the increments, which must not fall behind.
		threadCount = max(threadCount/2, 1)
	}
	return writeFile(destination, segmentMagic, threadCount, appendSegmentHeader(nil, s.Header), func(visit func(mvcc.Version) error) error {
		err := s.records.readVersions(func(version mvcc.Version) (err error) {
			if version.Value, err = decoder.Decode(version.Value); err != nil {
				return fmt.Errorf("the value of revision %d: %w", version.ModRevision, err)
			}
			return visit(version)
		})
		if err == nil {
			_, err = io.Copy(io.Discard, s.records.source)
		}
		return err
	})
}

func readSegmentHeader(records *recordReader) (SegmentHeader, error) {
	record, err := records.readRecord()
	if err != nil {
		return SegmentHeader{}, err
	}
	return decodeSegmentHeader(bytes.Clone(record))
}

// ReadSegment reads a segment from source, and calls visit for each version, whose slices are valid only during
// the call. The header and the versions are verified only when it returns nil. If visit is nil, it returns the
// header at once, unverified. An error wraps ErrCorrupt unless it is one of source or visit.
func ReadSegment(source io.Reader, visit func(mvcc.Version) error) (SegmentHeader, error) {
	guarded := &guardedReader{source: NewVerifyingReader(source)}
	header, err := readSegmentRecords(guarded, visit)
	sourceErr := guarded.detach()
	visitErr, isFromVisit := errors.AsType[visitError](err)
	switch {
	case isFromVisit:
		return header, visitErr.error
	case sourceErr != nil:
		return header, sourceErr
	case err != nil:
		return header, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case visit != nil:
		_, err = io.Copy(io.Discard, guarded.source)
	}
	return header, err
}

type visitError struct{ error }

func readSegmentRecords(source io.Reader, visit func(mvcc.Version) error) (SegmentHeader, error) {
	decoder, err := openRecords(source, segmentMagic)
	if err != nil {
		return SegmentHeader{}, err
	}
	defer decoder.Close()
	records := newRecordReader(decoder)
	header, err := readSegmentHeader(records)
	if err != nil || visit == nil {
		return header, err
	}
	return header, records.readVersions(func(version mvcc.Version) error {
		if err := visit(version); err != nil {
			return visitError{err}
		}
		return nil
	})
}

// guardedReader lets the goroutine of a decoder read ahead in source until detach.
type guardedReader struct {
	source io.Reader

	mutex      sync.Mutex
	err        error
	isDetached bool
}

func (r *guardedReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isDetached {
		return 0, io.ErrClosedPipe
	}
	length, err := r.source.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return length, err
}

// detach waits for a pending Read, and returns the error of source, if any.
func (r *guardedReader) detach() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDetached = true
	return r.err
}

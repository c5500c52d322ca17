// Package backup writes and reads backups, and restores them into a new data directory.
//
// A backup is in etcd's format (etcd.go, appendix.go), which etcd and its tools read too,
// or in the compact format, which is:
//
//	magic "steadykv backup\n" | format version 4 bytes | zstd frames |
//	zeros up to a multiple of 512 bytes | SHA-256 of everything before it
//
// etcd clients accept a download only with that padding and trailer. The zstd
// frames hold records, each with a uvarint length prefix: state.AppendCapture,
// one record for each version, those of a key in revision order, and an empty
// record. Integers in a version are varints:
//
//	key length | key | mod revision | sequence | tombstone byte |
//	create revision | version | lease | value
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

const (
	magic         = "steadykv backup\n"
	formatVersion = 1
	headerBytes   = len(magic) + 4
	alignment     = 512
	// maxRecordBytes bounds one record, and so the memory of a reader.
	maxRecordBytes = 1 << 30
	// windowBytes is the largest zstd window, which bounds the memory of a reader.
	windowBytes = 4 << 20
	// jobWindowBytes is the window of a compressor with threads, which takes its input in jobs of four windows.
	// A slow destination must accept the output of one job before the member that sends the input times out.
	jobWindowBytes = 256 << 10
	// A record of at most recordBufferBytes is read without a copy.
	recordBufferBytes = 128 << 10
	// decoderCount goroutines decompress ahead of a reader.
	decoderCount = 4
)

// VersionScanner calls visit for a series of versions, those of one key in revision order, and fails with its error.
type VersionScanner func(visit func(mvcc.Version) error) error

// WriteVersions writes a backup in the compact format of the state that capture and scan describe.
func WriteVersions(destination io.Writer, capture *state.Capture, scan VersionScanner) error {
	return writeFile(destination, magic, countEncoderThreads(), state.AppendCapture(nil, capture), scan)
}

// countEncoderThreads is for a process other than a member. One thread compresses about 130 MB/s, which is only twice the reference load.
func countEncoderThreads() int {
	const maxThreadCount = 4
	return min(runtime.GOMAXPROCS(0), maxThreadCount)
}

// writeFile writes the compact format with fileMagic and firstRecord.
func writeFile(destination io.Writer, fileMagic string, threadCount int, firstRecord []byte, scan VersionScanner) error {
	return writeEnvelope(destination, fileMagic, func(body io.Writer) error {
		encoder := newCompressor(threadCount, jobWindowBytes)
		encoder.Reset(body)
		// Close also awaits the encoder's goroutines.
		return cmp.Or(writeRecords(encoder, firstRecord, scan), encoder.Close())
	})
}

func newCompressor(threadCount, windowSize int) *zstd.Encoder {
	// NewWriter fails only for invalid options.
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(threadCount),
		zstd.WithConcurrentBlocks(true), zstd.WithWindowSize(windowSize), zstd.WithEncoderCRC(false))
	return compressor
}

// writeEnvelope puts the header, the padding and the SHA-256 around the output of writeBody.
func writeEnvelope(destination io.Writer, fileMagic string, writeBody func(io.Writer) error) error {
	body := newHashingWriter(destination)
	if _, err := body.Write(binary.LittleEndian.AppendUint32([]byte(fileMagic), formatVersion)); err != nil {
		return err
	}
	if err := writeBody(body); err != nil {
		return err
	}
	if _, err := body.Write(make([]byte, (alignment-body.byteCount%alignment)%alignment)); err != nil {
		return err
	}
	return body.writeTrailer()
}

// openBackupView returns the state that a backup holds. Unless it fails, the caller closes the view.
// The history starts after lostValues, so that the state is consistent without their keys.
func openBackupView(machine *state.Machine) (capture *state.Capture, view *mvcc.View, lostValues []*mvcc.ValueError, err error) {
	capture, view = machine.OpenView()
	historyStart, lostValues, err := view.FindReadableHistoryStart()
	if err != nil {
		view.Close()
		return nil, nil, nil, err
	}
	for _, value := range lostValues {
		historyStart = max(historyStart, value.Revision+1)
	}
	capture.Auth = capture.Auth.WithoutTokenKey()
	capture.DropRequestSessions()
	capture.CompactRevision = capture.RevisionGaps.RoundUp(historyStart)
	capture.Revision = max(capture.Revision, capture.CompactRevision)
	return capture, view, lostValues, nil
}

func writeRecords(destination io.Writer, firstRecord []byte, scan VersionScanner) error {
	records := recordWriter{destination: destination}
	if err := records.writeRecord(firstRecord); err != nil {
		return err
	}
	if err := scan(records.writeVersion); err != nil {
		return err
	}
	return records.writeRecord(nil)
}

type recordWriter struct {
	destination    io.Writer
	record, framed []byte
}

func (w *recordWriter) writeRecord(record []byte) error {
	w.framed = wire.AppendBytes(w.framed[:0], record)
	_, err := w.destination.Write(w.framed)
	return err
}

func (w *recordWriter) writeVersion(version mvcc.Version) error {
	w.record = appendVersion(w.record[:0], version)
	return w.writeRecord(w.record)
}

func appendVersion(destination []byte, version mvcc.Version) []byte {
	destination = binary.AppendVarint(wire.AppendBytes(destination, version.Key), version.ModRevision)
	destination = wire.AppendBool(binary.AppendUvarint(destination, uint64(version.Sequence)), version.IsTombstone)
	for _, field := range [...]int64{version.CreateRevision, version.Version, version.Lease} {
		destination = binary.AppendVarint(destination, field)
	}
	return append(destination, version.Value...)
}

func decodeVersion(record []byte) (mvcc.Version, error) {
	reader := wire.NewReader(record)
	version := mvcc.Version{
		Key: reader.Bytes(), ModRevision: reader.Varint(), Sequence: uint32(reader.Uvarint()), IsTombstone: reader.Bool(),
		CreateRevision: reader.Varint(), Version: reader.Varint(), Lease: reader.Varint(),
	}
	version.Value = reader.Raw(reader.Remaining())
	return version, reader.Err()
}

// readBackup reads a backup file from source and calls visit for each version,
// whose slices are valid only during the call.
func readBackup(source io.Reader, visit func(mvcc.Version) error) (*state.Capture, error) {
	decoder, err := openRecords(source, magic)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	records := newRecordReader(decoder)
	record, err := records.readRecord()
	if err != nil {
		return nil, err
	}
	capture, err := state.DecodeCapture(record)
	if err != nil {
		return nil, err
	}
	return capture, records.readVersions(visit)
}

// openRecords checks the start of a file of writeFile, and returns the decoder of its records. The caller closes it.
func openRecords(source io.Reader, fileMagic string) (*zstd.Decoder, error) {
	if err := readEnvelopeHeader(source, fileMagic); err != nil {
		return nil, err
	}
	return zstd.NewReader(source, zstd.WithDecoderConcurrency(decoderCount), zstd.WithDecoderMaxWindow(windowBytes))
}

func readEnvelopeHeader(source io.Reader, fileMagic string) error {
	var header [headerBytes]byte
	if _, err := io.ReadFull(source, header[:]); err != nil {
		return fmt.Errorf("read header: %w", err)
	}
	if string(header[:len(magic)]) != fileMagic {
		return fmt.Errorf("it starts with %q, expected %q", header[:len(magic)], fileMagic)
	}
	if version := binary.LittleEndian.Uint32(header[len(magic):]); version != formatVersion {
		return fmt.Errorf("backup format version %d, but this release reads version %d", version, formatVersion)
	}
	return nil
}

// readVersions reads the records up to the empty one.
func (r *recordReader) readVersions(visit func(mvcc.Version) error) error {
	for {
		record, err := r.readRecord()
		if err != nil || len(record) == 0 {
			return err
		}
		version, err := decodeVersion(record)
		if err != nil {
			return fmt.Errorf("decode version: %w", err)
		}
		if err := visit(version); err != nil {
			return err
		}
	}
}

type recordReader struct {
	source *bufio.Reader
	buffer bytes.Buffer // grows with the bytes read, not with a declared length
}

func newRecordReader(source io.Reader) *recordReader {
	return &recordReader{source: bufio.NewReaderSize(source, recordBufferBytes)}
}

// readRecord returns the next record, which is valid until the next call.
func (r *recordReader) readRecord() ([]byte, error) {
	length, err := binary.ReadUvarint(r.source)
	if err == nil && length > maxRecordBytes {
		err = fmt.Errorf("length %d exceeds %d", length, maxRecordBytes)
	}
	var record []byte
	if err == nil && length <= recordBufferBytes {
		record, err = r.source.Peek(int(length))
		_, _ = r.source.Discard(len(record))
	} else if err == nil {
		r.buffer.Reset()
		_, err = io.CopyN(&r.buffer, r.source, int64(length))
		record = r.buffer.Bytes()
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("read record: %w", err)
	}
	return slices.Clip(record), nil
}

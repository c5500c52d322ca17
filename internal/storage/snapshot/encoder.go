package snapshot

import (
	"github.com/klauspost/compress/zstd"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// minCompressedRecordBytes is the smallest record that zstd is tried on.
	minCompressedRecordBytes = 16 << 10
	// incompressibleSkipCount chunks are sent as they are after one that zstd
	// shrank by less than a sixteenth.
	incompressibleSkipCount = 15
)

// responseEncoder has the buffers of one response, from its record to its message.
type responseEncoder struct {
	zstd               *zstd.Encoder
	skipCount          int
	record, compressed []byte
	// If view is set, the encoder owns it, and record still lacks chunk.
	view  *mvcc.View
	chunk mvcc.TransferChunk
}

// encodeResponse returns the message for next, which the caller owns. It is a rejection if a value cannot be read.
func (e *responseEncoder) encodeResponse(next response) (message []byte, isLast bool) {
	if e.view != nil {
		err := e.appendChunk()
		e.view.Close()
		e.view, next.summary = nil, e.chunk.Summary
		if err != nil {
			next.reject(err)
		}
	}
	if next.bodyKind == bodyRecord {
		next.bodyKind, next.body = e.compressRecord()
	}
	return next.encode(), next.summary.IsLast
}

func (e *responseEncoder) appendChunk() (err error) {
	e.record, err = e.chunk.AppendEncoded(e.record)
	return err
}

func (r *response) reject(cause error) {
	r.bodyKind, r.body, r.summary = bodyRejection, []byte(cause.Error()), mvcc.ChunkSummary{IsLast: true}
}

// compressRecord applies zstd where it pays. Each value is compressed already,
// but without entropy coding or matches across values.
func (e *responseEncoder) compressRecord() (bodyKind byte, body []byte) {
	if len(e.record) < minCompressedRecordBytes {
		return bodyRecord, e.record
	}
	if e.skipCount > 0 {
		e.skipCount--
		return bodyRecord, e.record
	}
	if e.zstd == nil {
		// NewWriter fails only for invalid options.
		e.zstd, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(defaultChunkBytes))
	}
	e.compressed = e.zstd.EncodeAll(e.record, e.compressed[:0])
	if len(e.compressed) > len(e.record)-len(e.record)/16 {
		e.skipCount = incompressibleSkipCount
		return bodyRecord, e.record
	}
	return bodyCompressedRecord, e.compressed
}

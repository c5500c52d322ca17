package backup

import (
	"bytes"
	"fmt"
	"io"

	"go.etcd.io/bbolt"

	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/state"
)

// A backup in etcd's format has an appendix after the database's last page, for the state that
// etcd's buckets cannot hold, such as revision gaps and the membership. etcd ignores and overwrites it.
//
//	magic "steadykv appendix\n" | length uvarint | state.AppendCapture | zeros up to a multiple of the page size
const appendixMagic = "steadykv appendix\n"

func encodeAppendix(capture *state.Capture) []byte {
	encoded := wire.AppendBytes([]byte(appendixMagic), state.AppendCapture(nil, capture))
	return append(encoded, make([]byte, (boltPageBytes-len(encoded)%boltPageBytes)%boltPageBytes)...)
}

// readAppendix returns nil if file has no appendix, or if etcd has written to the database since.
func readAppendix(file *io.SectionReader, transaction *bbolt.Tx) (*state.Capture, error) {
	prefix := make([]byte, len(appendixMagic))
	start := transaction.Size() + int64(len(prefix))
	if transaction.ID() != boltTransactionID || start > file.Size() {
		return nil, nil
	}
	if _, err := file.ReadAt(prefix, transaction.Size()); err != nil || !bytes.Equal(prefix, []byte(appendixMagic)) {
		return nil, err
	}
	records := newRecordReader(io.NewSectionReader(file, start, file.Size()-start))
	record, err := records.readRecord()
	if err != nil {
		return nil, fmt.Errorf("appendix: %w", err)
	}
	return state.DecodeCapture(record)
}

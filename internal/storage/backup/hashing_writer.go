package backup

import (
	"crypto/sha256"
	"hash"
	"io"
	"sync"
)

// minConcurrentHashBytes is the smallest write that is worth a goroutine.
const minConcurrentHashBytes = 64 << 10

// hashingWriter computes the SHA-256 of its output. Hashing takes about as long as writing, so they overlap.
type hashingWriter struct {
	destination io.Writer
	digest      hash.Hash
	byteCount   int64
}

func newHashingWriter(destination io.Writer) *hashingWriter {
	return &hashingWriter{destination: destination, digest: sha256.New()}
}

func (w *hashingWriter) Write(data []byte) (int, error) {
	if len(data) < minConcurrentHashBytes {
		w.digest.Write(data)
	} else {
		var hashing sync.WaitGroup
		defer hashing.Wait()
		hashing.Go(func() { w.digest.Write(data) })
	}
	length, err := w.destination.Write(data)
	w.byteCount += int64(length)
	return length, err
}

// writeTrailer ends the output with its SHA-256.
func (w *hashingWriter) writeTrailer() error {
	_, err := w.destination.Write(w.digest.Sum(nil))
	return err
}

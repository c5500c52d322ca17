package backup

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/testing/require"
)

// A member ends a backup that is not read for a minute, in which a link of 40 kB/s sends little more than 2 MiB.
func TestCompressorReadsInputWhileItsOutputIsUploaded(t *testing.T) {
	const chunkBytes, maxIdleChunkCount, chunkCount = 1 << 20, 2, 32
	idleChunkCount := 0
	synctest.Test(t, func(t *testing.T) {
		output, destination := io.Pipe()
		defer output.Close()
		var inputChunkCount atomic.Int64
		go func() {
			random, chunk := rand.NewChaCha8([32]byte{}), make([]byte, chunkBytes)
			// It returns the error of the closed pipe.
			_ = writeFile(destination, segmentMagic, 2, nil, func(visit func(mvcc.Version) error) (err error) {
				for ; err == nil; inputChunkCount.Add(1) {
					_, _ = random.Read(chunk)
					err = visit(mvcc.Version{Value: chunk})
				}
				return err
			})
		}()
		for index := 0; index < chunkCount && idleChunkCount <= maxIdleChunkCount; index++ {
			synctest.Wait()
			previousCount := inputChunkCount.Load()
			require.Value(io.CopyN(io.Discard, output, chunkBytes))
			synctest.Wait()
			if idleChunkCount++; inputChunkCount.Load() != previousCount {
				idleChunkCount = 0
			}
		}
	})
	if idleChunkCount > maxIdleChunkCount {
		t.Errorf("the compressor wrote %d MiB without reading input, expected at most %d", idleChunkCount, maxIdleChunkCount)
	}
}

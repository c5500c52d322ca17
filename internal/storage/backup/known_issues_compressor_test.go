package backup

import (
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/internal/testing/require"
)

// A member ends a backup that is not read for a minute, in which a link of 150 kB/s sends little more than 8 MiB.
func TestCompressorReadsInputWhileItsOutputIsUploaded(t *testing.T) {
	knownbug.ExpectFailure(t, 2372, "without reading input")
	const chunkBytes, maxIdleChunkCount, chunkCount = 1 << 20, 8, 32
	idleChunkCount := 0
	synctest.Test(t, func(t *testing.T) {
		output, destination := io.Pipe()
		defer output.Close()
		var inputChunkCount atomic.Int64
		go func() {
			encoder, random, chunk := newCompressor(2, windowBytes), rand.NewChaCha8([32]byte{}), make([]byte, chunkBytes)
			encoder.Reset(destination)
			for err := error(nil); err == nil; inputChunkCount.Add(1) {
				_, _ = random.Read(chunk)
				_, err = encoder.Write(chunk)
			}
			_ = encoder.Close() // It returns the error of the closed pipe.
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

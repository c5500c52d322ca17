package processors

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestYieldToNetworkWakesTheReadersOfReadyFiles(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	var readCount atomic.Int64
	go func() {
		for _, err := reader.Read(make([]byte, 1)); err == nil; _, err = reader.Read(make([]byte, 1)) {
			readCount.Add(1)
		}
	}()
	const writeCount = 100
	for range writeCount {
		_, _ = writer.Write([]byte{0})
		YieldToNetwork()
	}
	// With runtime.Gosched, the reader runs once in 10 ms.
	if count := readCount.Load(); count < writeCount/2 {
		t.Errorf("the reader has read %d of %d bytes, expected most", count, writeCount)
	}
}

package serving

import "testing"

func TestBufferPoolReturnsRequestedLength(t *testing.T) {
	var pool bufferPool
	pool.Put(new(make([]byte, 700)))
	for _, length := range []int{0, 1, 256, 257, 512, 700, 1000, 1024, 1 << maxBufferExponent, 1<<maxBufferExponent + 1} {
		buffer := pool.Get(length)
		if len(*buffer) != length {
			t.Fatalf("Get(%d) returned %d bytes", length, len(*buffer))
		}
		pool.Put(buffer)
	}
}

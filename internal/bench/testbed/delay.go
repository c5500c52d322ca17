package testbed

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"steadykv/internal/bench/latency"
	"steadykv/internal/pool"
)

const (
	// maxFrameBytes holds a 64 KiB TCP aggregate with its Ethernet and virtio headers.
	maxFrameBytes = 65 << 10
	// maxDelayedFrames bounds a relay's queue. The kernel drops what its TAP device cannot queue beyond that.
	maxDelayedFrames = 1 << 16
)

// delayRelay writes each frame that it reads from a TAP device back to that device
// after a delay. It replaces netem, which some kernels lack.
type delayRelay struct {
	device     *os.File
	delay      atomic.Int64
	goroutines sync.WaitGroup
}

type delayedFrame struct {
	buffer  *pool.Buffer
	dueTime time.Time
}

// startDelayRelay records in lag by how much each frame is late.
func startDelayRelay(device *os.File, lag *atomic.Pointer[latency.Histogram]) *delayRelay {
	r, frames := &delayRelay{device: device}, make(chan delayedFrame, maxDelayedFrames)
	r.goroutines.Go(func() {
		defer close(frames)
		for frame := make([]byte, maxFrameBytes); ; {
			length, err := device.Read(frame)
			if err != nil {
				return
			}
			frames <- delayedFrame{pool.Clone(frame[:length]), time.Now().Add(time.Duration(r.delay.Load()))}
		}
	})
	r.goroutines.Go(func() {
		for frame := range frames {
			time.Sleep(time.Until(frame.dueTime))
			lag.Load().Record(time.Since(frame.dueTime), nil)
			_, _ = device.Write(frame.buffer.Data) // This fails only once the device is closed.
			frame.buffer.Release()
		}
	})
	return r
}

func (r *delayRelay) close() error {
	defer r.goroutines.Wait()
	return r.device.Close()
}

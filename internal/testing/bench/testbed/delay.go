package testbed

import (
	"hash/crc32"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

const (
	// maxFrameBytes holds a 64 KiB TCP aggregate with its Ethernet and virtio headers.
	maxFrameBytes = 65 << 10
	// A write runs the receiver's whole network stack, so a relay has several writers, each with its own flows.
	relayWriterCount = 8
	// maxDelayedFrames bounds a writer's queue. The kernel drops what the TAP device cannot queue beyond that.
	maxDelayedFrames = 1 << 15
	// The IPv4 addresses and the ports follow 10 bytes of virtio, 14 of Ethernet and 12 of IP header.
	flowOffset, flowBytes = 36, 12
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
func startDelayRelay(device *os.File, zoneDelay zoneDelay, lag *atomic.Pointer[latency.Histogram]) *delayRelay {
	r := &delayRelay{device: device}
	var queues [relayWriterCount]chan delayedFrame
	for i := range queues {
		queues[i] = make(chan delayedFrame, maxDelayedFrames)
		r.goroutines.Go(func() { r.writeFrames(queues[i], lag) })
	}
	r.goroutines.Go(func() {
		frame := make([]byte, maxFrameBytes)
		for length, err := device.Read(frame); err == nil; length, err = device.Read(frame) {
			queue := queues[crc32.ChecksumIEEE(frame[flowOffset:][:flowBytes])%relayWriterCount]
			queue <- delayedFrame{pool.Clone(frame[:length]), time.Now().Add(time.Duration(r.delay.Load()) + zoneDelay.getFrameDelay(frame))}
		}
		for _, queue := range queues {
			close(queue)
		}
	})
	return r
}

// writeFrames avoids File.Write, which admits one caller at a time. Its calls fail only once the device is closed.
func (r *delayRelay) writeFrames(frames <-chan delayedFrame, lag *atomic.Pointer[latency.Histogram]) {
	device, _ := r.device.SyscallConn()
	var frame delayedFrame
	writeFrame := func(descriptor uintptr) { _, _ = syscall.Write(int(descriptor), frame.buffer.Data) }
	for frame = range frames {
		time.Sleep(time.Until(frame.dueTime))
		lag.Load().Record(time.Since(frame.dueTime), nil)
		_ = device.Control(writeFrame)
		frame.buffer.Release()
	}
}

func (r *delayRelay) close() error {
	defer r.goroutines.Wait()
	return r.device.Close()
}

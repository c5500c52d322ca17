package backup

import (
	"io"
	"sync"

	"steadykv.example/steadykv/internal/base/processors"
)

const (
	// taskBytes is about the size of one task of an encoderPool.
	taskBytes = 512 << 10
	// maxEncoderCount, and a third of the processors, limit what a backup takes from the member that serves it.
	maxEncoderCount = 4
)

// encodeFunction appends a part of a file to destination. encoderIndex differs among the calls that run at once.
type encodeFunction func(destination []byte, encoderIndex int) ([]byte, error)

// encoderPool runs tasks on several goroutines, and writes their outputs in the order of submission.
type encoderPool struct {
	destination io.Writer
	encoders    []encoder
	// nextIndex is the encoder with the oldest task.
	nextIndex int
	spare     []byte
}

// encoder runs one task at a time, which owns output and err.
type encoder struct {
	running sync.WaitGroup
	output  []byte
	err     error
}

// newEncoderPool returns a pool that must be closed.
func newEncoderPool(destination io.Writer) *encoderPool {
	return &encoderPool{destination: destination, encoders: make([]encoder, min(max(processors.GetSizingCount()/3, 1), maxEncoderCount))}
}

// submit starts encode, unless it is nil, once an encoder is free. An error may be that of an earlier task.
func (p *encoderPool) submit(encode encodeFunction) error {
	index := p.nextIndex
	next := &p.encoders[index]
	next.running.Wait()
	if next.err != nil {
		return next.err
	}
	p.nextIndex = (index + 1) % len(p.encoders)
	p.spare, next.output = next.output, p.spare[:0]
	if encode != nil {
		next.running.Go(func() { next.output, next.err = encode(next.output, index) })
	}
	if len(p.spare) == 0 {
		return nil
	}
	_, err := p.destination.Write(p.spare)
	return err
}

// flush writes the outputs of all tasks.
func (p *encoderPool) flush() error {
	for range p.encoders {
		if err := p.submit(nil); err != nil {
			return err
		}
	}
	return nil
}

// close waits for the running tasks.
func (p *encoderPool) close() {
	for i := range p.encoders {
		p.encoders[i].running.Wait()
	}
}

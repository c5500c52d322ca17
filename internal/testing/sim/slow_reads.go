package sim

import (
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
)

// timedValues implements mvcc.TimedValues. A step cannot wait, so during a stall the first
// attempt of a read times out, and one with a longer timeout succeeds.
type timedValues struct{ *process }

func (v timedValues) BeginReads(timeout time.Duration) mvcc.ValueReader {
	if timeout <= mvcc.FirstReadTimeout && v.now < v.stalledUntil {
		return stalledValues(v)
	}
	return v.storage.GetValueLog()
}

// stalledValues reads only what the log has in memory.
type stalledValues struct{ *process }

func (v stalledValues) ReadValue(address uint64, destination []byte) error {
	if isBuffered, err := v.storage.GetValueLog().ReadBufferedValue(address, destination); isBuffered {
		return err
	}
	v.count("read of a value timed out")
	return mvcc.ErrReadTimeout
}

package api

import (
	"strconv"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

const (
	// writeLatencyLifetime ends a measurement that no write has renewed, as on a member that gets only copies.
	writeLatencyLifetime = 250 * time.Millisecond
	// writeLatencyDivisor is the number of slow writes that raise the measurement. One fast write lowers it.
	writeLatencyDivisor = 16
)

// copyFilter rejects the copies of late writes while this member is late too. At the start of an overload each of a
// fleet's proxies has a copy to spend, and together they would double the load. Its times are offsets from any origin.
type copyFilter struct {
	latency, updateTime atomic.Int64
}

// recordWrite may lose a concurrent update.
func (f *copyFilter) recordWrite(startTime, now time.Duration) {
	previous, latency := f.latency.Load(), int64(now-startTime)
	f.latency.Store(min(latency, previous+(latency-previous)/writeLatencyDivisor))
	f.updateTime.Store(int64(now))
}

func (f *copyFilter) isFutile(md grpcserver.Metadata, now time.Duration) bool {
	text, isCopy := md.Lookup(requestid.LateAfterKey)
	if !isCopy || now-time.Duration(f.updateTime.Load()) > writeLatencyLifetime {
		return false
	}
	microseconds, err := strconv.ParseInt(text, 10, 64)
	return err == nil && time.Duration(f.latency.Load()).Microseconds() > microseconds
}

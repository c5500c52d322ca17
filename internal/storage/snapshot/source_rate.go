package snapshot

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// rateIntervalTimeouts times Client.SourceTimeout is the time of waiting for a source over which its rate is measured.
	rateIntervalTimeouts = 2
	// A source below slowSourceRate, in bytes per second, is left for one that may be fasterSourceFactor times as fast.
	slowSourceRate     = 2 << 20
	fasterSourceFactor = 2
	// maxRateAge is the time after which a source that was slow or failed is worth another try.
	maxRateAge = 2 * time.Minute
)

var errSlowSource = errors.New("the source is slow")

type sourceRate struct {
	bytesPerSecond float64
	measuredAt     time.Time
}

// sourceRates has the last rate of each source, which is 0 after a failure.
type sourceRates map[uint64]sourceRate

// discardOldRates follows an applied response, so that trying sources cannot prevent all progress.
func (r sourceRates) discardOldRates() {
	maps.DeleteFunc(r, func(_ uint64, rate sourceRate) bool { return time.Since(rate.measuredAt) > maxRateAge })
}

// recordRate stores the rate of source, and reports whether another of sources should replace it.
func (r sourceRates) recordRate(source uint64, bytesPerSecond float64, sources []uint64) (needsReplacement bool) {
	r[source] = sourceRate{bytesPerSecond, time.Now()}
	return bytesPerSecond < slowSourceRate && slices.ContainsFunc(sources, func(other uint64) bool {
		rate, isMeasured := r[other]
		return !isMeasured || rate.bytesPerSecond > fasterSourceFactor*bytesPerSecond
	})
}

// rateMeter measures a stream. It omits the time in which the receiver applies records or pauses.
type rateMeter struct {
	interval, waitTime time.Duration
	byteCount          atomic.Int64
}

// receiveResponse receives from responses, unless it fails with errSlowSource first.
func (c *Client) receiveResponse(source uint64, responses <-chan receivedResponse, meter *rateMeter) (message receivedResponse, isOpen bool, err error) {
	for {
		start := time.Now()
		select {
		case message, isOpen = <-responses:
			meter.waitTime += time.Since(start)
			return message, isOpen, nil
		case <-time.After(meter.interval - meter.waitTime):
		}
		rate := float64(meter.byteCount.Swap(0)) / (meter.waitTime + time.Since(start)).Seconds()
		meter.waitTime = 0
		if c.rates.recordRate(source, rate, c.ListSources()) {
			return receivedResponse{}, false, errSlowSource
		}
	}
}

package transport

import "time"

const (
	// backgroundQueueDelay is below targetQueueDelay, so that a background
	// connection yields before the sequenced channel notices a queue.
	backgroundQueueDelay = 3 * time.Millisecond
	// minBackgroundRate, in bytes per second, keeps a transfer from starving.
	minBackgroundRate     = 2 << 20
	initialBackgroundRate = 32 << 20
	minPacerInterval      = 5 * time.Millisecond
	// minQueuedSamples consecutive long round trips tell a queue from jitter.
	minQueuedSamples = 4
)

// tcpSample is the part of the kernel's connection state that the pacer uses.
type tcpSample struct {
	roundTrip, minRoundTrip time.Duration
	acknowledgedBytes       uint64
	// retransmissions omits those that the peer reported as duplicates.
	retransmissions uint32
}

// backgroundPacer gives a TCP connection low priority, in the manner of LEDBAT
// (RFC 6817): it lowers the kernel's pacing rate while the path has a queue.
type backgroundPacer struct {
	rate              float64 // bytes per second
	previous          tcpSample
	lastUpdate        time.Time
	queuedSampleCount int
}

func (p *backgroundPacer) updateSocket(socket *peerSocket, l *link) {
	elapsed := time.Since(p.lastUpdate)
	if elapsed < max(minPacerInterval, p.previous.roundTrip) {
		return
	}
	p.lastUpdate = time.Now()
	socket.control(func(descriptor int) {
		if sample, ok := sampleTCP(descriptor); ok {
			// Retransmissions inflate TCP's estimate, and scheduling delays inflate
			// the session's. A queue on the path inflates both.
			if s := l.getSession(); s != nil {
				sample.roundTrip = min(sample.roundTrip, s.getUDPRoundTrip())
			}
			p.updateRate(elapsed, sample)
			setPacingRate(descriptor, p.rate)
		}
	})
}

func (p *backgroundPacer) updateRate(elapsed time.Duration, sample tcpSample) {
	throughput := float64(sample.acknowledgedBytes-p.previous.acknowledgedBytes) / elapsed.Seconds()
	p.previous = sample
	switch {
	case p.rate == 0:
		p.rate = initialBackgroundRate
	case sample.roundTrip > sample.minRoundTrip+sample.minRoundTrip/4+backgroundQueueDelay:
		if p.queuedSampleCount++; p.queuedSampleCount >= minQueuedSamples {
			p.rate = max(p.rate*0.9, minBackgroundRate)
		}
	default:
		if p.queuedSampleCount = 0; throughput > p.rate/2 {
			p.rate *= 1.05
		}
	}
}

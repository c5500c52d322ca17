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
	// A delay that lasts for floorDuration at minBackgroundRate is jitter or distance, since no
	// reduction has removed it. It is tolerated for maxToleranceAge of transfer, and then measured again.
	floorDuration   = 500 * time.Millisecond
	maxToleranceAge = 30 * time.Second
)

// tcpSample is the part of the kernel's connection state that the pacer uses.
type tcpSample struct {
	roundTrip, minRoundTrip time.Duration
	acknowledgedBytes       uint64
	// retransmissions omits those that the peer reported as duplicates.
	retransmissions uint32
}

// delayTolerance is the part of a link's delay that its background connections do not cause.
type delayTolerance struct{ delay, age time.Duration }

// floorSamples sums the long round trips at minBackgroundRate.
type floorSamples struct {
	count           int
	delay, duration time.Duration
}

// backgroundPacer gives a TCP connection low priority, in the manner of LEDBAT
// (RFC 6817): it lowers the kernel's pacing rate while the path has a queue.
type backgroundPacer struct {
	rate              float64 // bytes per second
	previous          tcpSample
	lastUpdate        time.Time
	queuedSampleCount int
	floor             floorSamples
	tolerance         delayTolerance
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
			// Each round of a catch-up has its own connection.
			if tolerance := l.delayTolerance.Load(); tolerance != nil && p.rate == 0 {
				p.tolerance = *tolerance
			}
			p.updateRate(elapsed, sample)
			l.delayTolerance.Store(new(p.tolerance))
			setPacingRate(descriptor, p.rate)
		}
	})
}

func (p *backgroundPacer) updateRate(elapsed time.Duration, sample tcpSample) {
	throughput := float64(sample.acknowledgedBytes-p.previous.acknowledgedBytes) / elapsed.Seconds()
	p.previous = sample
	if p.rate > 0 {
		p.tolerance.age += elapsed
	}
	if p.tolerance.age >= maxToleranceAge {
		p.tolerance = delayTolerance{}
	}
	switch {
	case p.rate == 0:
		p.rate = initialBackgroundRate
	case sample.roundTrip > sample.minRoundTrip+sample.minRoundTrip/4+backgroundQueueDelay+p.tolerance.delay:
		p.queuedSampleCount++
		if p.queuedSampleCount >= minQueuedSamples {
			p.rate = max(p.rate*0.9, minBackgroundRate)
		}
		if p.rate == minBackgroundRate {
			p.addFloorSample(elapsed, sample.roundTrip-sample.minRoundTrip)
		}
	default:
		p.queuedSampleCount = 0
		if throughput > p.rate/2 {
			p.rate *= 1.05
		}
		if p.rate > initialBackgroundRate {
			p.floor = floorSamples{}
		}
	}
}

func (p *backgroundPacer) addFloorSample(elapsed, delay time.Duration) {
	f := &p.floor
	f.count, f.delay, f.duration = f.count+1, f.delay+delay, f.duration+elapsed
	if f.duration >= floorDuration && f.count >= minQueuedSamples {
		p.tolerance, p.floor = delayTolerance{delay: f.delay / time.Duration(f.count)}, floorSamples{}
	}
}

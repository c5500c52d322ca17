package frontend

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// SampleInterval is the period at which active connections are sampled.
	SampleInterval = 50 * time.Millisecond
	// maxSampledConnections bounds the system calls of one period.
	maxSampledConnections = 64
	// A connection leaves the sample after maxSampleAge, or after maxSampleIdleTime without traffic or loss.
	maxSampleAge      = 5 * time.Second
	maxSampleIdleTime = 400 * time.Millisecond
	// slowEvidenceLifetime covers retransmission timeouts of the client, during which this side sees nothing.
	slowEvidenceLifetime = 1500 * time.Millisecond
	// maxAddedDelay exceeds the 40 ms by which Linux delays an acknowledgement.
	maxAddedDelay = 80 * time.Millisecond
	// A period is slow if one segment in lossySegmentRatio was retransmitted or arrived after a gap.
	lossySegmentRatio = 16
	// minSlowPeriods make a connection slow, unless lossySegmentRatio segments pass normally between or after them.
	minSlowPeriods = 2
	// The round trip is the median of the last pingWindowCount pings, of which each period sends pingsPerPeriod.
	pingsPerPeriod  = 2
	pingWindowCount = 7
)

// Links summarizes the connections that recently sent data.
type Links struct {
	SampledCount int
	// SlowShare is the share of them that lose packets, stall, or take much longer than their
	// own shortest round trip. It is 0 unless most client networks have such connections.
	SlowShare float64
	// RoundTrip is the median duration of an HTTP/2 ping, or 0 without a sample. TCP's
	// estimate would include delayed acknowledgements.
	RoundTrip time.Duration
}

// linkSample is what TCP_INFO says about one connection. The counts wrap around.
type linkSample struct {
	segmentCount, lossCount uint32
	acknowledgedBytes       int64
	minRoundTrip            time.Duration
	// isStalled means that sent data is overdue for an acknowledgement.
	isStalled bool
	// isDelayed means that the smoothed round trip is far above the minimum.
	isDelayed bool
}

// linkHistory classifies one connection from consecutive samples.
type linkHistory struct {
	// network is the client's IPv4 /24 or IPv6 /64.
	network                         netip.Prefix
	previous                        linkSample
	startTime, activeTime, slowTime time.Time
	slowPeriodCount                 int
	cleanSegmentCount               uint32 // since the last slow period
}

func (h *linkHistory) observe(now time.Time, sample linkSample) {
	segments, losses := sample.segmentCount-h.previous.segmentCount, sample.lossCount-h.previous.lossCount
	h.previous = sample
	switch {
	case !sample.isStalled && segments == 0 && losses == 0:
	case !sample.isStalled && !sample.isDelayed && losses*lossySegmentRatio < segments:
		h.cleanSegmentCount, h.activeTime = h.cleanSegmentCount+segments, now
	default:
		h.slowPeriodCount++
		h.cleanSegmentCount, h.activeTime, h.slowTime = 0, now, now
	}
	if h.cleanSegmentCount >= lossySegmentRatio || now.Sub(h.slowTime) > slowEvidenceLifetime {
		h.slowPeriodCount = 0
	}
}

func (h *linkHistory) isExpired(now time.Time) bool {
	isIdle := now.Sub(h.activeTime) > maxSampleIdleTime
	return h.slowPeriodCount == 0 && (isIdle || now.Sub(h.startTime) > maxSampleAge) || now.Sub(h.startTime) > 2*maxSampleAge
}

type sampledLink struct {
	linkHistory
	connection *Connection
}

func (l sampledLink) isSlow() bool { return l.slowPeriodCount >= minSlowPeriods }

func (l sampledLink) isRemote() bool {
	return !l.network.Addr().IsLoopback() && !l.network.Addr().IsUnspecified()
}

// computeSlowShare returns Links.SlowShare. Loopback clients count only if there are no others,
// because they say nothing about the interface.
func computeSlowShare(links []sampledLink) float64 {
	if !slices.ContainsFunc(links, sampledLink.isSlow) {
		return 0
	}
	hasRemoteLink := slices.ContainsFunc(links, sampledLink.isRemote)
	// A connection with little traffic often escapes loss, so a fifth makes its network slow.
	balances := make(map[netip.Prefix]int)
	var linkCount, slowCount, slowNetworkCount int
	for _, link := range links {
		if link.isRemote() != hasRemoteLink {
			continue
		}
		linkCount++
		balances[link.network]--
		if link.isSlow() {
			slowCount++
			balances[link.network] += 5
		}
	}
	for _, balance := range balances {
		if balance >= 0 {
			slowNetworkCount++
		}
	}
	if 2*slowNetworkCount <= len(balances) {
		return 0
	}
	return float64(slowCount) / float64(linkCount)
}

// pingSample is one ping. roundTrip is 0 until its response.
type pingSample struct {
	connection *Connection
	sendTime   time.Time
	roundTrip  atomic.Int64
}

// linkMonitor samples a bounded, changing set of connections that recently sent data.
type linkMonitor struct {
	offers chan *Connection
	links  []sampledLink
	pings  []*pingSample
	// roundTrip is the last result of measureRoundTrip.
	roundTrip time.Duration
	// sampleTime is that of the last sample, and punctualTime that of the last one that followed no pause of the process.
	sampleTime   time.Time
	punctualTime atomic.Pointer[time.Time]
}

// getPunctualTime returns the last time at which the process is known to have read its requests promptly.
func (m *linkMonitor) getPunctualTime() time.Time {
	if punctualTime := m.punctualTime.Load(); punctualTime != nil {
		return *punctualTime
	}
	return time.Now()
}

func newLinkMonitor() *linkMonitor {
	return &linkMonitor{offers: make(chan *Connection, maxSampledConnections/8)}
}

// offer proposes conn for the sample. It is safe from any goroutine and does not block.
func (m *linkMonitor) offer(conn *Connection) {
	conn.isSampled.Store(true)
	select {
	case m.offers <- conn:
	default:
		conn.isSampled.Store(false)
	}
}

func (m *linkMonitor) add(now time.Time, conn *Connection) {
	sample, ok := readLinkSample(conn.socket.raw)
	if !ok || conn.IsDraining() {
		return
	}
	source, prefixBits := conn.getSource(), 64
	if source.Is4() {
		prefixBits = 24
	}
	history := linkHistory{network: netip.PrefixFrom(source, prefixBits).Masked(), previous: sample, startTime: now, activeTime: now}
	m.links = append(m.links, sampledLink{linkHistory: history, connection: conn})
}

// sampleLinks samples each connection once and removes those that expired.
func (m *linkMonitor) sampleLinks(now time.Time) {
	retained := m.links[:0]
	for _, link := range m.links {
		sample, ok := readLinkSample(link.connection.socket.raw)
		if ok {
			// TCP's estimate stays high long after a delay on a connection with little traffic.
			sample.isDelayed = sample.isDelayed && m.roundTrip > maxAddedDelay
			link.observe(now, sample)
			if link.slowPeriodCount == 1 && link.slowTime.Equal(now) {
				enableBBR(link.connection.socket.raw)
			}
		}
		if ok && !link.isExpired(now) && !link.connection.IsDraining() {
			retained = append(retained, link)
		} else {
			link.connection.isSampled.Store(false)
		}
	}
	clear(m.links[len(retained):])
	m.links = retained
}

// measureRoundTrip returns Links.RoundTrip and sends the next pings. An unanswered ping counts with its age.
func (m *linkMonitor) measureRoundTrip(now time.Time) (median time.Duration) {
	m.pings = slices.DeleteFunc(m.pings, func(p *pingSample) bool { return len(m.links) == 0 || p.connection.IsClosed() })
	roundTrips := make([]time.Duration, 0, pingWindowCount)
	for _, p := range m.pings {
		roundTrips = append(roundTrips, cmp.Or(time.Duration(p.roundTrip.Load()), now.Sub(p.sendTime)))
	}
	slices.Sort(roundTrips)
	if len(roundTrips) > 0 {
		median = roundTrips[(len(roundTrips)-1)/2]
	}
	for range min(pingsPerPeriod, len(m.links)) {
		p := &pingSample{connection: m.links[rand.IntN(len(m.links))].connection, sendTime: time.Now()}
		p.connection.grpc.Ping(func() { p.roundTrip.Store(int64(time.Since(p.sendTime))) })
		m.pings = append(m.pings, p)
	}
	m.pings = slices.Delete(m.pings, 0, max(0, len(m.pings)-pingWindowCount))
	return median
}

// MeasureLinks samples the gRPC connections that recently sent data. Only one
// goroutine may call it, every SampleInterval.
func (f *Frontend) MeasureLinks(now time.Time) Links {
	m := f.monitor
	if m.sampleTime.IsZero() || (now.Sub(m.sampleTime)-SampleInterval).Abs() < SampleInterval/2 {
		m.punctualTime.Store(&now)
	}
	m.sampleTime = now
	m.sampleLinks(now)
	m.roundTrip = m.measureRoundTrip(now)
	links := Links{SampledCount: len(m.links), SlowShare: computeSlowShare(m.links), RoundTrip: m.roundTrip}
	for count := min(len(m.offers), maxSampledConnections-len(m.links)); count > 0; count-- {
		m.add(now, <-m.offers)
	}
	return links
}

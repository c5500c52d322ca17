package frontend

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// LossSampleInterval is the period at which active connections are sampled.
	LossSampleInterval = 50 * time.Millisecond
	// maxSampledConnections bounds the system calls of one period.
	maxSampledConnections = 64
	// A connection leaves the sample after maxSampleAge, or after maxSampleIdleTime without traffic or loss.
	maxSampleAge      = 5 * time.Second
	maxSampleIdleTime = 400 * time.Millisecond
	// lossEvidenceLifetime covers retransmission timeouts of the client, during which this side sees nothing.
	lossEvidenceLifetime = 1500 * time.Millisecond
	// minStallDuration exceeds the 40 ms by which Linux delays an acknowledgement.
	minStallDuration = 80 * time.Millisecond
	// A period is lossy if one segment in lossySegmentRatio was retransmitted or arrived after a gap.
	lossySegmentRatio = 16
	// minLossyPeriods make a connection lossy, unless lossySegmentRatio segments pass without loss between or after them.
	minLossyPeriods = 2
	// maxPathQueueDelay is the queue above which loss is attributed to congestion,
	// which a drain would only move to the paths of the other members.
	maxPathQueueDelay = 25 * time.Millisecond
	// minLossyNetworks is the number of client networks that prove, without other evidence, that the loss is local.
	minLossyNetworks = 3
)

// linkSample is what TCP_INFO says about one connection. The counts wrap around.
type linkSample struct {
	segmentCount, lossCount uint32
	acknowledgedBytes       uint64
	// isStalled means that sent data is overdue for an acknowledgement.
	isStalled bool
	// queueDelay is the smoothed round trip minus the minimum.
	queueDelay time.Duration
}

// linkHistory classifies one connection from consecutive samples.
type linkHistory struct {
	network                         netip.Prefix
	previous                        linkSample
	startTime, activeTime, lossTime time.Time
	lossyPeriods                    int
	cleanSegmentCount               uint32 // since the last lossy period
}

func (h *linkHistory) observe(now time.Time, sample linkSample) {
	segments, losses := sample.segmentCount-h.previous.segmentCount, sample.lossCount-h.previous.lossCount
	h.previous = sample
	switch {
	case !sample.isStalled && segments == 0 && losses == 0:
	case !sample.isStalled && losses*lossySegmentRatio < segments:
		h.cleanSegmentCount, h.activeTime = h.cleanSegmentCount+segments, now
	case sample.queueDelay > maxPathQueueDelay:
		h.activeTime = now
	default:
		h.lossyPeriods++
		h.cleanSegmentCount, h.activeTime, h.lossTime = 0, now, now
	}
	if h.cleanSegmentCount >= lossySegmentRatio || now.Sub(h.lossTime) > lossEvidenceLifetime {
		h.lossyPeriods = 0
	}
}

func (h *linkHistory) isExpired(now time.Time) bool {
	isIdle := now.Sub(h.activeTime) > maxSampleIdleTime
	return h.lossyPeriods == 0 && (isIdle || now.Sub(h.startTime) > maxSampleAge) || now.Sub(h.startTime) > 2*maxSampleAge
}

// LossEvidence summarizes the sampled connections. A network is an IPv4 /24 or an IPv6 /64.
type LossEvidence struct {
	ConnectionCount, LossyConnectionCount int
	NetworkCount, LossyNetworkCount       int
}

func summarizeLinks(links []sampledLink) LossEvidence {
	evidence := LossEvidence{ConnectionCount: len(links)}
	if !slices.ContainsFunc(links, sampledLink.isLossy) {
		return evidence
	}
	// A connection with little traffic often escapes loss, so a third makes its network lossy.
	balances := make(map[netip.Prefix]int)
	for _, link := range links {
		balances[link.network]--
		if link.isLossy() {
			evidence.LossyConnectionCount++
			balances[link.network] += 3
		}
	}
	evidence.NetworkCount = len(balances)
	for _, balance := range balances {
		if balance >= 0 {
			evidence.LossyNetworkCount++
		}
	}
	return evidence
}

// IsLocalFault reports whether the loss is this member's and not that of some
// clients. Loss on the peer links is independent evidence; without it, most of
// several client networks must be affected.
func (e LossEvidence) IsLocalFault(hasPeerLoss bool) bool {
	if hasPeerLoss {
		return e.LossyConnectionCount > 0 && 5*e.LossyConnectionCount >= e.ConnectionCount
	}
	return e.LossyNetworkCount >= minLossyNetworks && 2*e.LossyNetworkCount > e.NetworkCount
}

type sampledLink struct {
	linkHistory
	connection *Connection
}

func (l sampledLink) isLossy() bool { return l.lossyPeriods >= minLossyPeriods }

// lossMonitor samples a bounded, changing set of connections that recently sent data.
type lossMonitor struct {
	offers chan *Connection
	links  []sampledLink
}

func newLossMonitor() *lossMonitor {
	return &lossMonitor{offers: make(chan *Connection, maxSampledConnections/8)}
}

// offer proposes conn for the sample. It is safe from any goroutine and does not block.
func (m *lossMonitor) offer(conn *Connection) {
	conn.isSampled.Store(true)
	select {
	case m.offers <- conn:
	default:
		conn.isSampled.Store(false)
	}
}

func (m *lossMonitor) add(now time.Time, conn *Connection) {
	address, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	sample, ok := readLinkSample(conn.socket.raw)
	if !isTCP || !ok {
		return
	}
	source, prefixBits := address.AddrPort().Addr().Unmap().WithZone(""), 64
	if source.Is4() {
		prefixBits = 24
	}
	history := linkHistory{network: netip.PrefixFrom(source, prefixBits).Masked(), previous: sample, startTime: now, activeTime: now}
	m.links = append(m.links, sampledLink{linkHistory: history, connection: conn})
}

// collectEvidence samples each connection once and replaces those that expired.
func (m *lossMonitor) collectEvidence(now time.Time) LossEvidence {
	retained := m.links[:0]
	for _, link := range m.links {
		sample, ok := readLinkSample(link.connection.socket.raw)
		if ok {
			link.observe(now, sample)
			if link.lossyPeriods == 1 && link.lossTime.Equal(now) {
				// The timeout adapts over several round trips, so a drain is too late to start.
				shortenRetransmissionTimeout(link.connection.socket.raw)
			}
		}
		if ok && !link.isExpired(now) && !link.connection.isDraining.Load() {
			retained = append(retained, link)
		} else {
			link.connection.isSampled.Store(false)
		}
	}
	clear(m.links[len(retained):])
	m.links = retained
	evidence := summarizeLinks(m.links)
	for count := min(len(m.offers), maxSampledConnections-len(m.links)); count > 0; count-- {
		m.add(now, <-m.offers)
	}
	return evidence
}

// CollectLossEvidence samples the gRPC connections that recently sent data, and reports
// whether any remain in the sample. Only one goroutine may call it, every LossSampleInterval.
func (f *Frontend) CollectLossEvidence(now time.Time) (evidence LossEvidence, isSampling bool) {
	evidence = f.monitor.collectEvidence(now)
	return evidence, len(f.monitor.links) > 0
}

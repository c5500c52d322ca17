package transport

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// reportInterval separates the updates of a link's sampled metrics.
const reportInterval = time.Second

// metrics keeps etcd's names and labels where etcd has the metric.
type metrics struct {
	roundTrip                              *prometheus.HistogramVec
	sentBytes, receivedBytes, sentFailures *prometheus.CounterVec
	retransmissions                        *prometheus.CounterVec
	masksLoss                              *prometheus.GaugeVec
	rejectedPackets, corruptedFrames       prometheus.Counter
}

type linkMetrics struct {
	roundTrip                              prometheus.Observer
	masksLoss                              prometheus.Gauge
	sentBytes, receivedBytes, sentFailures prometheus.Counter
	retransmissions                        prometheus.Counter
}

// newMetrics accepts a nil registerer.
func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, label, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return &metrics{
		roundTrip: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "etcd_network_peer_round_trip_time_seconds",
			Help:    "Smoothed round-trip time to a peer, sampled every second.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}, []string{"To"}),
		sentBytes:     newCounters("etcd_network_peer_sent_bytes_total", "To", "Bytes sent to a peer."),
		receivedBytes: newCounters("etcd_network_peer_received_bytes_total", "From", "Bytes received from a peer."),
		sentFailures: newCounters("etcd_network_peer_sent_failures_total", "To",
			"Messages refused because a peer had no session or a full queue."),
		retransmissions: newCounters("steadykv_network_peer_retransmitted_packets_total", "To",
			"UDP packets sent again after a loss."),
		masksLoss: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "steadykv_network_peer_loss_masking",
			Help: "1 while UDP can mask packet loss on the link to a peer, otherwise 0.",
		}, []string{"To"}),
		rejectedPackets: factory.NewCounter(prometheus.CounterOpts{
			Name: "steadykv_network_peer_rejected_packets_total",
			Help: "UDP packets ignored as stray, damaged, forged or replayed.",
		}),
		corruptedFrames: factory.NewCounter(prometheus.CounterOpts{
			Name: "steadykv_network_peer_damaged_frames_total",
			Help: "TCP frames and handshakes that did not match their checksum.",
		}),
	}
}

func (m *metrics) createLinkMetrics(peer uint64) linkMetrics {
	label := formatID(peer)
	return linkMetrics{
		masksLoss:       m.masksLoss.WithLabelValues(label),
		roundTrip:       m.roundTrip.WithLabelValues(label),
		sentBytes:       m.sentBytes.WithLabelValues(label),
		receivedBytes:   m.receivedBytes.WithLabelValues(label),
		sentFailures:    m.sentFailures.WithLabelValues(label),
		retransmissions: m.retransmissions.WithLabelValues(label),
	}
}

func (m *metrics) deleteLinkMetrics(peer uint64) {
	for _, vector := range []*prometheus.MetricVec{
		m.roundTrip.MetricVec, m.sentBytes.MetricVec, m.receivedBytes.MetricVec, m.sentFailures.MetricVec, m.retransmissions.MetricVec,
		m.masksLoss.MetricVec,
	} {
		vector.DeleteLabelValues(formatID(peer))
	}
}

// linkReporter turns a session's statistics into metrics and log lines.
type linkReporter struct {
	previous   LinkStats
	reportAt   time.Duration
	loggedMode Mode
	isDegraded bool // as last logged
}

func (r *linkReporter) report(now time.Duration, l *link, stats LinkStats) {
	if now < r.reportAt {
		return
	}
	if stats.Mode != ModeDown && stats.RoundTrip > 0 {
		l.metrics.roundTrip.Observe(stats.RoundTrip.Seconds())
	}
	l.metrics.retransmissions.Add(float64(stats.RetransmittedPackets - r.previous.RetransmittedPackets))
	if stats.MasksLoss {
		l.metrics.masksLoss.Set(1)
	} else {
		l.metrics.masksLoss.Set(0)
	}
	// A mode must last, because TCP may answer first in a new session or after a pause.
	if stats.Mode == r.previous.Mode && (stats.Mode != r.loggedMode || stats.IsDegraded != r.isDegraded) {
		r.loggedMode, r.isDegraded = stats.Mode, stats.IsDegraded
		if stats.Mode == ModeTCP {
			l.logger.Warn("UDP does not reach a peer, or is limited; using only TCP, which is slow under packet loss")
		} else {
			l.logger.Info("a peer link changed state", "mode", stats.Mode, "degraded", stats.IsDegraded,
				"round_trip", stats.RoundTrip.String(), "queued_bytes", stats.QueuedBytes)
		}
	}
	r.previous, r.reportAt = stats, now+reportInterval
}

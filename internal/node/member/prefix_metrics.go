package member

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/kv/limit"
)

var (
	prefixLabels       = []string{"rank"}
	prefixKeysMetric   = prometheus.NewDesc("steadykv_prefix_keys", "Live keys of the largest prefixes, as of a recent scan.", prefixLabels, nil)
	prefixCurrentBytes = prometheus.NewDesc("steadykv_prefix_current_bytes", "Stored bytes of those keys.", prefixLabels, nil)
	prefixHistoryBytes = prometheus.NewDesc("steadykv_prefix_history_bytes", "Stored bytes of those prefixes that a compaction frees.", prefixLabels, nil)
	limitRejections    = prometheus.NewDesc("steadykv_limit_refusals_total", "Requests that this member refused for the current limits of a kind.", []string{"limit"}, nil)
)

// collectPrefixMetrics reports the last survey, and requests the next one.
func (n *node) collectPrefixMetrics(output chan<- prometheus.Metric) {
	for quantity := range limit.QuantityCount {
		var rejectionCount uint64
		for _, meter := range n.quota.limits.getMeters().meters {
			rejectionCount += meter.rejectionCounts[quantity].Load()
		}
		output <- prometheus.MustNewConstMetric(limitRejections, prometheus.CounterValue, float64(rejectionCount), quantity.String())
	}
	n.quota.survey.requestSurvey()
	survey := n.quota.survey.latest.Load()
	if survey == nil {
		return
	}
	for index, usage := range survey.Prefixes {
		// Metrics need no credentials, so they name no key.
		rank := strconv.Itoa(index + 1)
		output <- prometheus.MustNewConstMetric(prefixKeysMetric, prometheus.GaugeValue, float64(usage.KeyCount), rank)
		output <- prometheus.MustNewConstMetric(prefixCurrentBytes, prometheus.GaugeValue, float64(usage.CurrentBytes), rank)
		output <- prometheus.MustNewConstMetric(prefixHistoryBytes, prometheus.GaugeValue, float64(usage.HistoryBytes), rank)
	}
}

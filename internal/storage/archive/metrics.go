package archive

import (
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// These are the values of the label kind.
const (
	kindIncrement = "increment"
	kindFull      = "full"
	kindRetention = "retention"
	kindCheck     = "check"
)

type writerMetrics struct {
	registry               *prometheus.Registry
	writtenBytes, failures *prometheus.CounterVec
	newTimelines           prometheus.Counter
}

func newWriterMetrics(w *Writer) *writerMetrics {
	m := &writerMetrics{registry: prometheus.NewRegistry()}
	factory := promauto.With(m.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "steadykv_backup_age_seconds", Help: "Age of the latest state that can be restored; +Inf until there is one."}, func() float64 {
		if restorableTime := w.getRestorableTime(); !restorableTime.IsZero() {
			return max(time.Since(restorableTime).Seconds(), 0)
		}
		return math.Inf(1)
	})
	m.writtenBytes = factory.NewCounterVec(prometheus.CounterOpts{Name: "steadykv_backup_written_bytes_total", Help: "Bytes of stored backups."}, []string{"kind"})
	m.failures = factory.NewCounterVec(prometheus.CounterOpts{Name: "steadykv_backup_failures_total", Help: "Failed attempts, each of which is repeated, and checks that found a missing or damaged backup."}, []string{"kind"})
	m.newTimelines = factory.NewCounter(prometheus.CounterOpts{Name: "steadykv_backup_new_timelines_total", Help: "Timelines that this process began."})
	for _, kind := range []string{kindIncrement, kindFull, kindRetention, kindCheck} {
		m.failures.WithLabelValues(kind)
	}
	return m
}

// NewMetricsHandler returns the handler of /metrics.
func (w *Writer) NewMetricsHandler() http.Handler {
	return promhttp.HandlerFor(w.metrics.registry, promhttp.HandlerOpts{})
}

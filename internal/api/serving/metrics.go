package serving

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
)

// NewRegistry returns a registry with the metrics of the process and the Go runtime.
func NewRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

const codeCount = codes.Unauthenticated + 1

// MethodCounters are the gRPC metrics of one method. A call updates them
// without a label lookup, and a scrape attaches the labels.
type MethodCounters struct {
	started                        atomic.Uint64
	handled                        [codeCount]atomic.Uint64
	ReceivedMessages, SentMessages atomic.Uint64
	// latency is nil unless --metrics=extensive.
	latency prometheus.Observer
	labels  []string
}

// Start counts a call and returns the argument for Finish.
func (c *MethodCounters) Start() (startTime time.Time) {
	c.started.Add(1)
	if c.latency != nil {
		return time.Now()
	}
	return time.Time{}
}

// Finish counts the end of a call.
func (c *MethodCounters) Finish(startTime time.Time, code codes.Code) {
	c.handled[min(code, codeCount-1)].Add(1)
	if c.latency != nil {
		c.latency.Observe(time.Since(startTime).Seconds())
	}
}

// CountRejections counts callCount calls that ended with code before their requests were read. They have no latency.
func (c *MethodCounters) CountRejections(code codes.Code, callCount int) {
	c.started.Add(uint64(callCount))
	c.handled[min(code, codeCount-1)].Add(uint64(callCount))
}

var methodLabels = []string{"grpc_type", "grpc_service", "grpc_method"}

// MethodCollector exports MethodCounters.
type MethodCollector struct {
	methods         []*MethodCounters
	latency         *prometheus.HistogramVec
	measuresLatency bool
}

// NewMethodCollector returns a collector without methods.
func NewMethodCollector(measuresLatency bool) *MethodCollector {
	return &MethodCollector{measuresLatency: measuresLatency, latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "grpc_server_handling_seconds", Help: "Latency of gRPC calls.",
		Buckets: append([]float64{.001, .0025}, prometheus.DefBuckets...),
	}, methodLabels)}
}

// AddMethod must precede any use of counters.
func (c *MethodCollector) AddMethod(serviceName string, stream grpc.StreamDesc, counters *MethodCounters) {
	kind := "unary"
	switch {
	case stream.ClientStreams:
		kind = "bidi_stream"
	case stream.ServerStreams:
		kind = "server_stream"
	}
	counters.labels = []string{kind, serviceName, stream.StreamName}
	if c.measuresLatency {
		counters.latency = c.latency.WithLabelValues(counters.labels...)
	}
	c.methods = append(c.methods, counters)
}

// Describe sends nothing, which makes this an unchecked collector.
func (*MethodCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *MethodCollector) Collect(output chan<- prometheus.Metric) {
	c.latency.Collect(output)
	started := prometheus.NewDesc("grpc_server_started_total", "gRPC calls started.", methodLabels, nil)
	received := prometheus.NewDesc("grpc_server_msg_received_total", "gRPC messages received.", methodLabels, nil)
	sent := prometheus.NewDesc("grpc_server_msg_sent_total", "gRPC messages sent.", methodLabels, nil)
	handled := prometheus.NewDesc("grpc_server_handled_total", "gRPC calls completed, by status code.", append([]string{"grpc_code"}, methodLabels...), nil)
	emit := func(description *prometheus.Desc, counter *atomic.Uint64, labels []string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Load()), labels...)
	}
	for _, m := range c.methods {
		labels := m.labels
		emit(started, &m.started, labels)
		emit(received, &m.ReceivedMessages, labels)
		emit(sent, &m.SentMessages, labels)
		for code := range codeCount {
			// The series that alerts use exist from the start, so that their rates include the first error.
			if counter := &m.handled[code]; code == codes.OK || code == codes.Unavailable || counter.Load() > 0 {
				emit(handled, counter, append([]string{code.String()}, labels...))
			}
		}
	}
}

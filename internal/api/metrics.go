package api

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"

	"steadykv/internal/member"
)

const codeCount = codes.Unauthenticated + 1

// methodCounters are the gRPC metrics of one method. A call updates them
// without a label lookup, and a scrape attaches the labels.
type methodCounters struct {
	started                        atomic.Uint64
	handled                        [codeCount]atomic.Uint64
	receivedMessages, sentMessages atomic.Uint64
	// latency is nil unless --metrics=extensive.
	latency prometheus.Observer
}

// start counts a call and returns the argument for finish.
func (c *methodCounters) start() (startTime time.Time) {
	c.started.Add(1)
	if c.latency != nil {
		return time.Now()
	}
	return time.Time{}
}

func (c *methodCounters) finish(startTime time.Time, code codes.Code) {
	c.handled[min(code, codeCount-1)].Add(1)
	if c.latency != nil {
		c.latency.Observe(time.Since(startTime).Seconds())
	}
}

// serverCounters are the metrics that are not specific to a method.
type serverCounters struct {
	receivedBytes, sentBytes            atomic.Uint64
	redirected, forwarded, shed, drains atomic.Uint64
}

// countRedirect counts the call that ended with err, if err is the redirect.
func (c *serverCounters) countRedirect(err error) {
	if errors.Is(err, member.ErrRedirect) {
		c.redirected.Add(1)
	}
}

var methodLabels = []string{"grpc_type", "grpc_service", "grpc_method"}

// collector exports the metrics of a Server.
type collector struct {
	server  *Server
	latency *prometheus.HistogramVec
}

func newCollector(server *Server) *collector {
	c := &collector{server: server, latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "grpc_server_handling_seconds", Help: "Latency of gRPC calls.",
		Buckets: append([]float64{.001, .0025}, prometheus.DefBuckets...),
	}, methodLabels)}
	if server.config.EnableLatencyHistograms {
		for _, m := range server.methods {
			m.counters.latency = c.latency.WithLabelValues(m.getLabels()...)
		}
	}
	return c
}

// Describe sends nothing, which makes this an unchecked collector.
func (c *collector) Describe(chan<- *prometheus.Desc) {}

func (c *collector) Collect(output chan<- prometheus.Metric) {
	c.latency.Collect(output)
	c.collectMethods(output)
	s := c.server
	for _, metric := range []struct {
		name, help string
		valueType  prometheus.ValueType
		value      uint64
	}{
		{"etcd_network_client_grpc_received_bytes_total", "Bytes received from gRPC clients.", prometheus.CounterValue, s.counters.receivedBytes.Load()},
		{"etcd_network_client_grpc_sent_bytes_total", "Bytes sent to gRPC clients.", prometheus.CounterValue, s.counters.sentBytes.Load()},
		{"steadykv_client_redirected_total", "Calls that were told to use another member.", prometheus.CounterValue, s.counters.redirected.Load()},
		{"steadykv_client_forwarded_total", "Calls that were proxied to a peer.", prometheus.CounterValue, s.counters.forwarded.Load()},
		{"steadykv_client_shed_total", "Calls rejected because the in-flight limits were reached.", prometheus.CounterValue, s.counters.shed.Load() + s.clients.GetRefusedCount()},
		{"steadykv_client_drains_total", "Times that clients were moved away because the member was slow.", prometheus.CounterValue, s.counters.drains.Load()},
		{"steadykv_client_held_connections", "Connections of clients that a drain keeps away.", prometheus.GaugeValue, uint64(s.frontend.CountHeldConnections())},
		{"steadykv_auth_bcrypt_comparisons_total", "Logins that ran bcrypt.", prometheus.CounterValue, s.authorizer.passwords.GetComparisonCount()},
		{"steadykv_auth_queued_logins", "Logins that wait for bcrypt or run it.", prometheus.GaugeValue, uint64(s.authorizer.queuedLoginCount.Load())},
		{"steadykv_client_connections", "Open gRPC connections.", prometheus.GaugeValue, uint64(s.frontend.CountConnections())},
		{"steadykv_client_response_bytes", "Responses that are being built or that clients have not read.", prometheus.GaugeValue, uint64(s.clients.Responses.GetUsedBytes())},
		{"steadykv_client_request_bytes", "Memory reserved for large requests.", prometheus.GaugeValue, uint64(s.clients.Bodies.GetUsedBytes() + s.clients.Decoded.GetUsedBytes())},
		{"steadykv_client_connection_bytes", "Memory charged for connections and their open calls.", prometheus.GaugeValue, uint64(s.clients.GetConnectionBytes())},
		{"steadykv_client_inflight_requests", "Requests that count against --max-inflight-requests.", prometheus.GaugeValue, uint64(s.inflightRequests.Load())},
	} {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metric.name, metric.help, nil, nil), metric.valueType, float64(metric.value))
	}
	version := prometheus.NewDesc("etcd_server_version", "The etcd version whose API is served.", []string{"server_version"}, nil)
	output <- prometheus.MustNewConstMetric(version, prometheus.GaugeValue, 1, EtcdVersion)
}

func (c *collector) collectMethods(output chan<- prometheus.Metric) {
	started := prometheus.NewDesc("grpc_server_started_total", "gRPC calls started.", methodLabels, nil)
	received := prometheus.NewDesc("grpc_server_msg_received_total", "gRPC messages received.", methodLabels, nil)
	sent := prometheus.NewDesc("grpc_server_msg_sent_total", "gRPC messages sent.", methodLabels, nil)
	handled := prometheus.NewDesc("grpc_server_handled_total", "gRPC calls completed, by status code.", append([]string{"grpc_code"}, methodLabels...), nil)
	emit := func(description *prometheus.Desc, counter *atomic.Uint64, labels []string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Load()), labels...)
	}
	for _, m := range c.server.methods {
		labels := m.getLabels()
		emit(started, &m.counters.started, labels)
		emit(received, &m.counters.receivedMessages, labels)
		emit(sent, &m.counters.sentMessages, labels)
		for code := range codeCount {
			// The series that alerts use exist from the start, so that their rates include the first error.
			if counter := &m.counters.handled[code]; code == codes.OK || code == codes.Unavailable || counter.Load() > 0 {
				emit(handled, counter, append([]string{code.String()}, labels...))
			}
		}
	}
}

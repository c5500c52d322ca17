package api

import (
	"errors"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/version"
)

// serverCounters are the metrics that are not specific to a method.
type serverCounters struct {
	receivedBytes, sentBytes            atomic.Uint64
	redirected, forwarded, shed, drains atomic.Uint64
}

// countRedirect counts the call that ended with err, if err is the redirect.
func (c *serverCounters) countRedirect(err error) {
	if errors.Is(err, apierror.ErrRedirect) {
		c.redirected.Add(1)
	}
}

// collector exports the metrics of a Server.
type collector struct {
	*serving.MethodCollector
	server *Server
}

func newCollector(server *Server) *collector {
	c := &collector{serving.NewMethodCollector(server.config.EnableLatencyHistograms), server}
	for _, m := range server.methods {
		c.AddMethod(m.serviceName, m.stream, &m.counters)
	}
	return c
}

func (c *collector) Collect(output chan<- prometheus.Metric) {
	c.MethodCollector.Collect(output)
	s := c.server
	s.collectLoadMetrics(output)
	for _, metric := range []struct {
		name, help string
		valueType  prometheus.ValueType
		value      uint64
	}{
		{"etcd_network_client_grpc_received_bytes_total", "Bytes received from gRPC clients.", prometheus.CounterValue, s.counters.receivedBytes.Load()},
		{"etcd_network_client_grpc_sent_bytes_total", "Bytes sent to gRPC clients.", prometheus.CounterValue, s.counters.sentBytes.Load()},
		{"steadykv_client_redirected_total", "Calls that were told to use another member.", prometheus.CounterValue, s.counters.redirected.Load()},
		{"steadykv_client_forwarded_total", "Calls that were proxied to a peer.", prometheus.CounterValue, s.counters.forwarded.Load()},
		{"steadykv_client_shed_total", "Calls rejected because the in-flight limits were reached.", prometheus.CounterValue, s.counters.shed.Load() + s.clients.GetRejectedCount()},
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
	description := prometheus.NewDesc("etcd_server_version", "The etcd version whose API is served.", []string{"server_version"}, nil)
	output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, 1, version.Etcd)
}

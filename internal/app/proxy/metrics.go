package proxy

import (
	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/api/serving"
)

// collector exports the metrics of a Server.
type collector struct {
	*serving.MethodCollector
	server *Server
}

func (c collector) Collect(output chan<- prometheus.Metric) {
	c.MethodCollector.Collect(output)
	s, statistics := c.server, c.server.cluster.GetStatistics()
	convertBool := func(isSet bool) uint64 {
		if isSet {
			return 1
		}
		return 0
	}
	for _, metric := range []struct {
		name, help string
		valueType  prometheus.ValueType
		value      uint64
	}{
		{"steadykv_proxy_ready", "1 if a member is connected and answers.", prometheus.GaugeValue, convertBool(s.cluster.CheckReady() == nil)},
		{"steadykv_proxy_repeats_writes", "0 if the cluster lacks request IDs, so that only reads are repeated.", prometheus.GaugeValue, convertBool(statistics.HasRequestIDs)},
		{"steadykv_proxy_calls_total", "Unary calls sent to the cluster.", prometheus.CounterValue, statistics.Calls},
		{"steadykv_proxy_hedged_copies_total", "Copies sent because a call was late.", prometheus.CounterValue, statistics.HedgedCopies},
		{"steadykv_proxy_failover_copies_total", "Copies sent because a member was silent, refused a call or disconnected.", prometheus.CounterValue, statistics.FailoverCopies},
		{"steadykv_proxy_unknown_outcomes_total", "Writes that timed out, and may have been applied.", prometheus.CounterValue, statistics.UnknownOutcomes},
		{"steadykv_proxy_sessions_opened_total", "Sessions opened for request IDs.", prometheus.CounterValue, statistics.SessionsOpened},
		{"steadykv_proxy_dials_total", "Attempts to connect to a member.", prometheus.CounterValue, statistics.Dials},
		{"steadykv_proxy_switches_total", "Changes of the member that gets the calls.", prometheus.CounterValue, statistics.Switches},
		{"steadykv_proxy_stream_moves_total", "Streams that left a member.", prometheus.CounterValue, statistics.StreamMoves},
		{"steadykv_proxy_shed_total", "Calls refused in an overload or for lack of memory.", prometheus.CounterValue, s.shedCount.Load() + s.clients.GetRejectedCount()},
		{"steadykv_proxy_connections", "Open gRPC connections of clients.", prometheus.GaugeValue, uint64(s.frontend.CountConnections())},
		{"steadykv_proxy_request_bytes", "Memory of connections, open calls and their requests.", prometheus.GaugeValue, uint64(s.clients.GetConnectionBytes() + s.clients.Bodies.GetUsedBytes())},
		{"steadykv_proxy_response_bytes", "Memory of responses that clients have not read.", prometheus.GaugeValue, uint64(s.clients.Responses.GetUsedBytes())},
		{"steadykv_proxy_watch_bytes", "Memory of watches.", prometheus.GaugeValue, uint64(s.watchBudget.GetUsedBytes())},
	} {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metric.name, metric.help, nil, nil), metric.valueType, float64(metric.value))
	}
	member := prometheus.NewDesc("steadykv_proxy_member", "1 for the connected member that gets the calls, and 0 for another.", []string{"endpoint"}, nil)
	for index, endpoint := range statistics.Endpoints {
		output <- prometheus.MustNewConstMetric(member, prometheus.GaugeValue, float64(convertBool(index == 0)), endpoint)
	}
}

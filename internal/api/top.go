package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"steadykv.example/steadykv/internal/api/load"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	// TopPath returns the load.Report of the cluster for ByParameter, PrefixParameter, DepthParameter and TopParameter.
	TopPath     = "/steadykv/top"
	ByParameter = "by"

	// loadReportTimeout is the time after which a peer counts as missing.
	loadReportTimeout = 2 * time.Second
	// A row is a metric only from minMetricShare of the load.
	minMetricShare    = 0.05
	maxMetricRowCount = 10
)

// loadRequest is the JSON request of transport.ServiceLoad, whose response is a load.Report in JSON.
type loadRequest struct {
	load.Query
	// IncludesPeers asks for the sum of all members.
	IncludesPeers bool `json:"includes_peers"`
}

// serveLoadReports answers the peers' requests, and rotates the buckets of s.sampler until ctx ends.
func (s *Server) serveLoadReports(ctx context.Context) {
	s.supervisor.Go(func() {
		if callPeer, err := s.member.StartPeerService(ctx, transport.ServiceLoad, s.respondToLoadRequest); err == nil {
			s.callLoadPeer.Store(&callPeer)
		}
	})
	for wait.Sleep(ctx, load.BucketDuration) == nil {
		s.sampler.Rotate(time.Now())
	}
}

func (s *Server) respondToLoadRequest(encoded []byte) ([]byte, error) {
	var request loadRequest
	if err := cmp.Or(json.Unmarshal(encoded, &request), request.Validate()); err != nil {
		return nil, err
	}
	if request.IncludesPeers {
		return json.Marshal(s.collectLoad(context.Background(), request.Query))
	}
	return json.Marshal(s.sampler.BuildReport(time.Now(), request.Query))
}

func (s *Server) fetchLoad(ctx context.Context, peer uint64, request loadRequest, timeout time.Duration) (report load.Report, err error) {
	callPeer := s.callLoadPeer.Load()
	if callPeer == nil {
		return report, errors.New("the member belongs to no cluster yet")
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, _ := json.Marshal(request) // No field can fail.
	response, err := (*callPeer)(ctx, peer, encoded)
	if err == nil {
		err = json.Unmarshal(response, &report)
	}
	return report, err
}

// collectLoad asks every member. It passes no queue of clients.
func (s *Server) collectLoad(ctx context.Context, query load.Query) load.Report {
	members, ownID := s.reader.GetConfiguration().Members, s.reader.GetView().ID
	reports := make([]load.Report, len(members))
	var fetches sync.WaitGroup
	for index, listed := range members {
		if listed.ID == ownID {
			continue
		}
		fetches.Go(func() {
			var err error
			if reports[index], err = s.fetchLoad(ctx, listed.ID, loadRequest{Query: query}, loadReportTimeout); err != nil {
				reports[index] = load.Report{MissingMembers: []string{cmp.Or(listed.Name, replica.FormatID(listed.ID))}}
			}
		})
	}
	own := s.sampler.BuildReport(time.Now(), query)
	fetches.Wait()
	return load.MergeReports(append(reports, own))
}

// getClusterLoad lets the leader collect the reports for a learner, which has no link to most other learners.
func (s *Server) getClusterLoad(ctx context.Context, query load.Query) load.Report {
	if view := s.reader.GetView(); view.Leader != 0 && !s.reader.GetConfiguration().IsVoter(view.ID) {
		if report, err := s.fetchLoad(ctx, view.Leader, loadRequest{Query: query, IncludesPeers: true}, 2*loadReportTimeout); err == nil {
			return report
		}
	}
	return s.collectLoad(ctx, query)
}

func (s *Server) handleTop(writer http.ResponseWriter, request *http.Request) {
	depth, depthErr := parseBoundedParameter(request, DepthParameter, fairness.PrefixDepth, 1, load.MaxDepth)
	top, topErr := parseBoundedParameter(request, TopParameter, DefaultUsageTop, 1, load.MaxRowCount)
	parameters := request.URL.Query()
	query := load.Query{By: cmp.Or(load.Dimension(parameters.Get(ByParameter)), load.ByPrefix), Prefix: keyrange.Prefix(parameters.Get(PrefixParameter)), Depth: depth}
	if err := cmp.Or(depthErr, topErr, query.Validate()); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	// A linearizable read would also wait for the writes of an overload.
	if !s.admitOperator(writer, request, s.authorizer.waitForCurrentState) {
		return
	}
	report := s.getClusterLoad(request.Context(), query)
	report.Truncate(query, top)
	serving.WriteJSON(writer, http.StatusOK, report)
}

var (
	topLabels      = []string{"by", "rank"}
	topShareMetric = prometheus.NewDesc("steadykv_top_load_ratio", "Share of this member's recent load, for its largest sources.", topLabels, nil)
	topCallsMetric = prometheus.NewDesc("steadykv_top_calls_per_second", "Recent calls of those sources.", topLabels, nil)
	topShedMetric  = prometheus.NewDesc("steadykv_top_shed_calls_per_second", "Recent refused calls of those sources.", topLabels, nil)
)

// collectLoadMetrics names no key, user or address, because metrics need no credentials.
func (s *Server) collectLoadMetrics(output chan<- prometheus.Metric) {
	if s.reader.Machine() == nil {
		return
	}
	for _, dimension := range [...]load.Dimension{load.ByPrefix, load.ByUser, load.ByAddress} {
		report := s.sampler.BuildReport(time.Now(), load.Query{By: dimension, Depth: fairness.PrefixDepth})
		for index, row := range report.Rows[:min(len(report.Rows), maxMetricRowCount)] {
			share := row.Cost / report.Total.Cost
			if share < minMetricShare {
				break
			}
			labels := []string{string(dimension), strconv.Itoa(index + 1)}
			output <- prometheus.MustNewConstMetric(topShareMetric, prometheus.GaugeValue, share, labels...)
			output <- prometheus.MustNewConstMetric(topCallsMetric, prometheus.GaugeValue, row.Calls, labels...)
			output <- prometheus.MustNewConstMetric(topShedMetric, prometheus.GaugeValue, row.ShedCalls, labels...)
		}
	}
}

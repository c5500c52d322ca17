package load

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// A leadership shorter than statusPollInterval shows only as a term change.
	statusPollInterval = 100 * time.Millisecond
	statusTimeout      = time.Second
	leaderTimeout      = time.Minute
)

// LeaderChange records a new leader.
type LeaderChange struct {
	Time time.Time `json:"time"`
	Term uint64    `json:"term"`
	// MemberIndex is an index into the endpoints, or -1 for another member.
	MemberIndex int `json:"member_index"`
}

// Monitor polls the Status of every endpoint and follows the leadership.
type Monitor struct {
	mutex sync.Mutex
	// statuses holds the latest answer of each endpoint, or nil after an error.
	statuses  []*pb.StatusResponse
	memberIDs []uint64
	// leaderID led leaderTerm, the highest term known to have had a leader.
	leaderID, leaderTerm uint64
	changes              []LeaderChange
}

func newMonitor(endpointCount int) *Monitor {
	return &Monitor{statuses: make([]*pb.StatusResponse, endpointCount), memberIDs: make([]uint64, endpointCount)}
}

func (m *Monitor) pollStatus(ctx context.Context, index int, client *clientv3.Client) {
	connection := client.ActiveConnection()
	for maintenance := pb.NewMaintenanceClient(connection); ctx.Err() == nil; _ = wait.Sleep(ctx, statusPollInterval) {
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		status, err := maintenance.Status(requestContext, &pb.StatusRequest{}, grpc.WaitForReady(false))
		cancel()
		if err != nil {
			connection.ResetConnectBackoff()
		}
		m.recordStatus(index, status, time.Now())
	}
}

func (m *Monitor) recordStatus(index int, status *pb.StatusResponse, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.statuses[index] = status
	if status == nil {
		return
	}
	m.memberIDs[index] = status.Header.GetMemberId()
	// etcd can report a new term together with the previous leader, so a leader's
	// statement about itself also settles the current term.
	isLeader := status.Leader == m.memberIDs[index]
	if status.Leader == 0 || status.RaftTerm < m.leaderTerm || status.RaftTerm == m.leaderTerm && !isLeader {
		return
	}
	if m.leaderID != 0 && m.leaderID != status.Leader {
		m.changes = append(m.changes, LeaderChange{now, status.RaftTerm, slices.Index(m.memberIDs, status.Leader)})
	}
	m.leaderID, m.leaderTerm = status.Leader, status.RaftTerm
}

// GetStatus returns the latest status of an endpoint, or nil if it did not answer.
func (m *Monitor) GetStatus(index int) *pb.StatusResponse {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.statuses[index]
}

// GetMemberIDs returns the ID of each endpoint, or 0 if it has never answered.
func (m *Monitor) GetMemberIDs() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.memberIDs)
}

// WaitForLeader returns the index of the endpoint that confirms being the leader.
func (m *Monitor) WaitForLeader(ctx context.Context) (index int, err error) {
	err = wait.Until(ctx, leaderTimeout, "one of the endpoints is the leader", func() bool {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		index = slices.Index(m.memberIDs, m.leaderID)
		return m.leaderID != 0 && index >= 0 && m.statuses[index].GetLeader() == m.leaderID
	})
	return index, err
}

func (m *Monitor) getHistory() (term uint64, changes []LeaderChange) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.leaderTerm, slices.Clip(m.changes)
}

// MemberUsage is the resource consumption of one member.
type MemberUsage struct {
	localcluster.Usage
	DirectoryBytes int64
}

// NewHTTPClient returns a client for the members' HTTP endpoints.
func NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
}

// newMetricsReader returns a Config.GetUsage function that reads the Prometheus
// process metrics. A member that does not answer keeps its previous figures.
func newMetricsReader(endpoints []string, tlsConfig *tls.Config) func() []MemberUsage {
	client, usages := NewHTTPClient(tlsConfig), make([]MemberUsage, len(endpoints))
	var mutex sync.Mutex
	return func() []MemberUsage {
		mutex.Lock()
		defer mutex.Unlock()
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		defer cancel()
		var group sync.WaitGroup
		for i, endpoint := range endpoints {
			group.Go(func() {
				if metrics, err := localcluster.SendRequest(ctx, client, http.MethodGet, endpoint+"/metrics", nil); err == nil {
					usage := &usages[i]
					usage.CPU = time.Duration(ParseMetric(string(metrics), "process_cpu_seconds_total") * float64(time.Second))
					usage.ResidentBytes = int64(ParseMetric(string(metrics), "process_resident_memory_bytes"))
					usage.PeakResidentBytes = max(usage.PeakResidentBytes, usage.ResidentBytes)
				}
			})
		}
		group.Wait()
		return slices.Clone(usages)
	}
}

// ParseMetric returns the value of a metric without labels, or 0 if it is absent.
func ParseMetric(metrics, name string) float64 {
	_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, _ := strconv.ParseFloat(text, 64)
	return value
}

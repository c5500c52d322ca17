package member

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/fairness"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const (
	// growthPeriod is the period of Usage.GrowthSeconds, unless a start or a compaction was more recent.
	growthPeriod = time.Minute
	// The periodic survey has the surveyPrefixCount largest prefixes. The log names statusPrefixCount of them.
	surveyPrefixCount = 20
	statusPrefixCount = 3
	// A survey follows the last one after minSurveyInterval, and after surveyIdleFactor times that one's duration.
	minSurveyInterval = 10 * time.Second
	surveyIdleFactor  = 100
	// maxShownPrefixBytes bounds a prefix in a log line.
	maxShownPrefixBytes = 128
)

// Usage is the stored data of one member by prefix.
type Usage struct {
	mvcc.UsageReport
	// GrowthSeconds is the period of each growth_bytes and written_bytes.
	GrowthSeconds float64 `json:"growth_seconds"`
	LeaseCount    int     `json:"leases"`
}

// usageSurvey measures the prefixes for operators, and in the background for metrics and under NOSPACE.
type usageSurvey struct {
	node *node
	// turn holds a value during a scan.
	turn   chan struct{}
	latest atomic.Pointer[Usage]

	mutex     sync.Mutex
	history   revisionHistory
	isRunning bool
	// nextTime is the earliest start of the next background scan. needsLog overrides it.
	nextTime time.Duration
	needsLog bool
}

func newUsageSurvey(n *node) *usageSurvey {
	return &usageSurvey{node: n, turn: make(chan struct{}, 1), history: revisionHistory{retention: growthPeriod}}
}

// MeasureUsage scans this member's keys, after any other such scan. It sets query.SinceRevision.
func (m *Member) MeasureUsage(ctx context.Context, query mvcc.UsageQuery) (Usage, error) {
	n := m.node.Load()
	if n == nil {
		return Usage{}, apierror.ErrRedirect
	}
	return n.quota.survey.measureUsage(ctx, query)
}

func (s *usageSurvey) measureUsage(ctx context.Context, query mvcc.UsageQuery) (usage Usage, err error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return Usage{}, ctx.Err()
	}
	machine, now := s.node.machine, s.node.getTime()
	start := s.findGrowthStart(now)
	query.SinceRevision, usage.GrowthSeconds, usage.LeaseCount = start.revision, (now - start.time).Seconds(), machine.Leases().Len()
	usage.UsageReport, err = machine.Store().MeasurePrefixes(ctx, query)
	return usage, err
}

// findGrowthStart returns the oldest sample that is not compacted, or else the present.
func (s *usageSurvey) findGrowthStart(now time.Duration) revisionSample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	store := s.node.machine.Store()
	for _, sample := range s.history.samples {
		if sample.revision >= store.CompactRevision() && sample.time < now {
			return sample
		}
	}
	return revisionSample{now, store.Revision()}
}

func (s *usageSurvey) observeSample(sample *quotaSample, hasAlarm, hadAlarm bool) {
	s.mutex.Lock()
	// The replay of the log after a start is no growth.
	if sample.appliedIndex >= s.node.startStatus.LastIndex {
		s.history.observe(s.node.getTime(), sample.revision)
	}
	s.needsLog = s.needsLog || hasAlarm && !hadAlarm
	s.mutex.Unlock()
	if hasAlarm {
		s.requestSurvey()
	}
}

// requestSurvey starts a background scan, if one is due.
func (s *usageSurvey) requestSurvey() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isRunning && (s.needsLog || s.node.getTime() >= s.nextTime) {
		go s.runSurvey(s.needsLog)
		s.isRunning, s.needsLog = true, false
	}
}

func (s *usageSurvey) runSurvey(needsLog bool) {
	n, startTime := s.node, s.node.getTime()
	// After an error, such as during an import, the previous result stays.
	usage, err := s.measureLargestPrefixes(n.ctx)
	if err == nil {
		s.latest.Store(&usage)
	}
	if err == nil && needsLog {
		n.logger.Warn("the cluster has the alarm NOSPACE", "largest_prefixes", usage.formatLargestPrefixes(), "lease_count", usage.LeaseCount)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := n.getTime()
	s.isRunning, s.nextTime = false, now+max(minSurveyInterval, surveyIdleFactor*(now-startTime))
}

// measureLargestPrefixes returns prefixes of two components, such as Kubernetes' resources. It returns the first
// component instead if the largest of those hold under half of its bytes, as with a prefix for each agent.
func (s *usageSurvey) measureLargestPrefixes(ctx context.Context) (Usage, error) {
	parents, parentErr := s.measureUsage(ctx, mvcc.UsageQuery{Depth: 1, MaxPrefixCount: surveyPrefixCount})
	usage, err := s.measureUsage(ctx, mvcc.UsageQuery{Depth: 2, MaxPrefixCount: surveyPrefixCount})
	var largest []mvcc.PrefixUsage
	for _, parent := range parents.Prefixes {
		var children []mvcc.PrefixUsage
		var childBytes int64
		for _, child := range usage.Prefixes {
			if string(fairness.GetPrefix([]byte(child.Prefix), 1)) == string(parent.Prefix) {
				children, childBytes = append(children, child), childBytes+child.GetRetainedBytes()
			}
		}
		if 2*childBytes < parent.GetRetainedBytes() {
			children = []mvcc.PrefixUsage{parent}
		}
		largest = append(largest, children...)
	}
	usage.Prefixes = mvcc.KeepLargestPrefixes(largest, surveyPrefixCount)
	return usage, cmp.Or(parentErr, err)
}

func (u *Usage) formatLargestPrefixes() string {
	var parts []string
	for _, usage := range u.Prefixes[:min(len(u.Prefixes), statusPrefixCount)] {
		parts = append(parts, fmt.Sprintf("%.*q (%d current bytes, %d of history)", maxShownPrefixBytes, string(usage.Prefix), usage.CurrentBytes, usage.HistoryBytes))
	}
	return strings.Join(parts, ", ")
}

// describeLargestPrefixes returns an element of Status.Errors under NOSPACE. Status needs no credentials, so it names no key.
func (s *usageSurvey) describeLargestPrefixes() []string {
	usage := s.latest.Load()
	if !s.node.machine.HasAlarm(pb.AlarmType_NOSPACE) || usage == nil || len(usage.Prefixes) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("there are %d leases; the log and `steadykv usage` name the largest prefixes", usage.LeaseCount)}
}

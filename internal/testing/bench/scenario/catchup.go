package scenario

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	catchUpPollInterval = 100 * time.Millisecond
	hashRetryDelay      = time.Second
)

// Disruption is an event that interrupts a catch-up.
type Disruption string

// The kinds of Disruption. A killed member starts again at once.
const (
	KillMember   Disruption = "kill-member"
	KillSource   Disruption = "kill-source"
	ChangeLeader Disruption = "change-leader"
	Compact      Disruption = "compact"
)

// ListDisruptions returns all kinds of Disruption.
func ListDisruptions() []Disruption {
	return []Disruption{KillMember, KillSource, ChangeLeader, Compact}
}

// CatchUp takes a follower down, then measures its return over a capped peer link.
type CatchUp struct {
	Warmup   time.Duration
	Downtime time.Duration
	// DowntimeWriteRate, if positive, replaces the write rate during the downtime.
	DowntimeWriteRate float64
	UseEmptyDisk      bool
	BytesPerSecond    int64
	// Disruptions are applied in turn, one per DisruptionInterval and at most
	// MaxDisruptions in total, until the member is a voter.
	Disruptions        []Disruption
	DisruptionInterval time.Duration
	MaxDisruptions     int
	// Timeout ends the measurement of a member that does not become a voter.
	Timeout time.Duration
	// HasControlRun adds an identical catch-up without disruptions beforehand, from
	// which CatchUpResult.RepeatedBytes follows.
	HasControlRun bool
}

// CatchUpResult is the outcome of one catch-up. Byte counts need network namespaces.
type CatchUpResult struct {
	Server    string `json:"server"`
	Mechanism string `json:"mechanism"`
	// IsVoter is false if the timeout ended the measurement after Seconds.
	IsVoter bool    `json:"voter"`
	Seconds float64 `json:"seconds"`
	// ReceivedBytes covers all peer traffic to the member, with packet headers.
	ReceivedBytes int64   `json:"received_bytes"`
	LinkUse       float64 `json:"link_use"`
	// PeakDiskRatio compares the member's directory with the median of the others.
	PeakDiskRatio float64 `json:"peak_disk_ratio"`
	// Events holds the disruptions and the end of the measurement.
	Events []CatchUpEvent `json:"events"`
	// RepeatedBytes is the traffic beyond the control run's, per disruption. Under
	// load it is an upper bound, because a longer catch-up also carries more writes.
	RepeatedBytes *int64 `json:"repeated_bytes_per_disruption,omitempty"`
	IsHashEqual   bool   `json:"hash_equal"`
	// RestartSeconds is the time from a later SIGKILL until the member serves again.
	RestartSeconds float64      `json:"restart_seconds"`
	Clients        *load.Result `json:"clients"`
}

// CatchUpEvent is the member's progress just before an event.
type CatchUpEvent struct {
	Name           string  `json:"name"`
	Second         float64 `json:"second"`
	ReceivedBytes  int64   `json:"received_bytes"`
	DirectoryBytes int64   `json:"directory_bytes"`
	// Status is steadykv's own description of the transfer.
	Status string `json:"status,omitempty"`
}

// catchUpRun is one use of CatchUp.
type catchUpRun struct {
	CatchUp
	*Session
	faultTarget int
	linkCap     testbed.Fault
	result      CatchUpResult
	startTime   time.Time
	// startTraffic is taken at startTime, and eventTraffic at the latest event.
	startTraffic, eventTraffic []testbed.LinkTraffic
}

// Run measures on a new session of target and passes each result to onResult.
func (c CatchUp) Run(ctx context.Context, target Target, onResult func(CatchUpResult) error) error {
	if c.UseEmptyDisk && !target.Testbed.Server.IsSteadykv {
		return fmt.Errorf("only steadykv rejoins with an empty disk under the same ID: %w", errors.ErrUnsupported)
	}
	if slices.Contains(c.Disruptions, KillSource) && !target.Testbed.UseNamespaces {
		return fmt.Errorf("%s finds the source by link counters, which need network namespaces: %w", KillSource, errors.ErrUnsupported)
	}
	return RunSession(ctx, target, func(ctx context.Context, session *Session) error {
		var control CatchUpResult
		if c.HasControlRun {
			undisrupted := c
			undisrupted.MaxDisruptions = 0
			var err error
			control, err = undisrupted.measure(ctx, session)
			control.Server += " (control)"
			if err := errors.Join(err, onResult(control)); err != nil {
				return err
			}
		}
		result, err := c.measure(ctx, session)
		if disruptionCount := len(result.Events) - 1; control.IsVoter && control.ReceivedBytes > 0 && result.IsVoter && disruptionCount > 0 {
			result.RepeatedBytes = new((result.ReceivedBytes - control.ReceivedBytes) / int64(disruptionCount))
		}
		return errors.Join(err, onResult(result))
	})
}

func (c CatchUp) measure(ctx context.Context, session *Session) (CatchUpResult, error) {
	run := &catchUpRun{
		CatchUp: c, Session: session, result: CatchUpResult{Server: session.target.Label},
		linkCap: testbed.Fault{Link: transport.LinkFault{BytesPerSecond: c.BytesPerSecond}},
	}
	err := run.runPhases(ctx)
	return run.result, err
}

func (r *catchUpRun) runPhases(ctx context.Context) (err error) {
	if r.result.Mechanism, err = r.injector.GetMechanism(r.linkCap); err != nil {
		return err
	}
	downtime := r.NewPhase("downtime", Timing{r.Warmup, r.Downtime})
	downtime.WriteRate, downtime.OnStart = r.DowntimeWriteRate, r.stopFaultTarget
	if _, err := r.Generator.RunPhase(ctx, downtime); err != nil {
		return err
	}

	catchUp := r.NewPhase("catch-up", Timing{Warmup: r.Warmup})
	catchUp.OnStart = r.awaitVoter
	catchUp.OnEnd = func(ctx context.Context) error { return r.setFaults(ctx, []int{r.faultTarget}, testbed.Fault{}) }
	if r.result.Clients, err = r.Generator.RunPhase(ctx, catchUp); err != nil {
		return err
	}
	if err := errors.Join(r.waitUntilReady(ctx), r.compareHashes(ctx)); err != nil {
		return err
	}

	restart := r.NewPhase("restart", Timing{Warmup: r.Warmup})
	restart.OnStart = r.measureRestart
	_, err = r.Generator.RunPhase(ctx, restart)
	return err
}

func (r *catchUpRun) stopFaultTarget(ctx context.Context) (err error) {
	if r.faultTarget, _, err = r.selectFaultTarget(ctx, RoleFollower); err != nil {
		return err
	}
	r.testbed.Kill(r.faultTarget)
	if r.UseEmptyDisk {
		return r.testbed.Cluster.Members[r.faultTarget].Erase()
	}
	return nil
}

func (r *catchUpRun) restartMember(ctx context.Context, index int, fault testbed.Fault) error {
	r.testbed.Kill(index)
	return r.startWithFault(ctx, []int{index}, fault)
}

func (r *catchUpRun) isVoter(ctx context.Context) bool {
	status := r.Generator.GetMonitor().GetStatus(r.faultTarget)
	return status != nil && !status.IsLearner && r.probeReadiness(ctx, r.getEndpoints()[r.faultTarget]) == nil
}

func (r *catchUpRun) awaitVoter(ctx context.Context) error {
	r.startTime, r.startTraffic = time.Now(), r.testbed.GetPeerTraffic()
	r.eventTraffic = r.startTraffic
	stopSampling := load.CallPeriodically(catchUpPollInterval, r.sampleDiskRatio)
	defer stopSampling()
	if err := r.restartMember(ctx, r.faultTarget, r.linkCap); err != nil {
		return err
	}
	for nextDisruption := r.startTime.Add(r.DisruptionInterval); time.Since(r.startTime) < r.Timeout; {
		r.result.IsVoter = r.isVoter(ctx)
		if r.result.IsVoter {
			break
		}
		if count := len(r.result.Events); count < r.MaxDisruptions && time.Now().After(nextDisruption) {
			nextDisruption = time.Now().Add(r.DisruptionInterval)
			if err := r.disrupt(ctx, r.Disruptions[count%len(r.Disruptions)]); err != nil {
				return err
			}
		}
		if err := wait.Sleep(ctx, catchUpPollInterval); err != nil {
			return err
		}
	}
	end := r.recordEvent(ctx, "end")
	r.result.Seconds, r.result.ReceivedBytes = end.Second, end.ReceivedBytes
	r.result.LinkUse = float64(end.ReceivedBytes) / end.Second / float64(r.BytesPerSecond)
	return nil
}

func (r *catchUpRun) sampleDiskRatio() {
	var sizes []int64
	for _, usage := range r.getUsage() {
		sizes = append(sizes, usage.DirectoryBytes)
	}
	faultTargetSize := sizes[r.faultTarget]
	sizes = slices.Delete(sizes, r.faultTarget, r.faultTarget+1)
	slices.Sort(sizes)
	r.result.PeakDiskRatio = max(r.result.PeakDiskRatio, float64(faultTargetSize)/float64(max(sizes[len(sizes)/2], 1)))
}

func (r *catchUpRun) recordEvent(ctx context.Context, name string) CatchUpEvent {
	r.eventTraffic = r.testbed.GetPeerTraffic()
	event := CatchUpEvent{
		Name: name, Second: time.Since(r.startTime).Seconds(), DirectoryBytes: r.getUsage()[r.faultTarget].DirectoryBytes,
		ReceivedBytes: r.eventTraffic[r.faultTarget].ReceivedBytes - r.startTraffic[r.faultTarget].ReceivedBytes,
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var status struct {
		CatchUp string `json:"catch_up"`
	}
	if body, err := r.testbed.Cluster.Members[r.faultTarget].Request(ctx, http.MethodGet, "/steadykv/status", nil); err == nil && json.Unmarshal(body, &status) == nil {
		event.Status = status.CatchUp
	}
	r.Generator.Logf("%s at %.1f s: received %s, directory %s, status %q", name, event.Second,
		load.FormatBytes(event.ReceivedBytes), load.FormatBytes(event.DirectoryBytes), event.Status)
	r.result.Events = append(r.result.Events, event)
	return event
}

func (r *catchUpRun) disrupt(ctx context.Context, disruption Disruption) error {
	earlierTraffic := r.eventTraffic
	r.recordEvent(ctx, string(disruption))
	if disruption == KillMember {
		return r.restartMember(ctx, r.faultTarget, r.linkCap)
	}
	monitor := r.Generator.GetMonitor()
	leader, err := monitor.WaitForLeader(ctx)
	if err != nil {
		return err
	}
	// The follower that has sent the most is the source; the leader always sends more.
	followers := slices.DeleteFunc(r.getAllMembers(), func(i int) bool { return i == leader || i == r.faultTarget })
	getSentBytes := func(i int) int64 { return r.eventTraffic[i].SentBytes - earlierTraffic[i].SentBytes }
	source := slices.MaxFunc(followers, func(a, b int) int { return cmp.Compare(getSentBytes(a), getSentBytes(b)) })
	switch disruption {
	case KillSource:
		return r.restartMember(ctx, source, testbed.Fault{})
	case ChangeLeader:
		return r.moveLeader(ctx, leader, source)
	}
	return r.Generator.Compact(ctx, monitor.GetStatus(leader).GetHeader().GetRevision())
}

// compareHashes runs without load. It retries while the member lacks history or a
// compaction lies between the two requests.
func (r *catchUpRun) compareHashes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout+recoveryTimeout)
	defer cancel()
	getHash := func(index int, revision int64) (hash *pb.HashKVResponse, err error) {
		err = r.callMember(index, func(client *clientv3.Client) error {
			hash, err = pb.NewMaintenanceClient(client.ActiveConnection()).HashKV(ctx, &pb.HashKVRequest{Revision: revision})
			return err
		})
		return hash, err
	}
	for {
		expected, err := getHash((r.faultTarget+1)%len(r.getEndpoints()), 0)
		var actual *pb.HashKVResponse
		if err == nil {
			actual, err = getHash(r.faultTarget, expected.HashRevision)
		}
		if err == nil && actual.CompactRevision == expected.CompactRevision {
			r.result.IsHashEqual = actual.Hash == expected.Hash
			if !r.result.IsHashEqual {
				return fmt.Errorf("%w: HashKV at revision=%d is %x on the member that caught up and %x on another",
					load.ErrWrongResponse, expected.HashRevision, actual.Hash, expected.Hash)
			}
			return nil
		}
		if sleepErr := wait.Sleep(ctx, hashRetryDelay); sleepErr != nil {
			return fmt.Errorf("compare hashes: %w", errors.Join(sleepErr, err))
		}
	}
}

func (r *catchUpRun) measureRestart(ctx context.Context) error {
	startTime := time.Now()
	if err := r.restartMember(ctx, r.faultTarget, testbed.Fault{}); err != nil {
		return err
	}
	err := wait.Until(ctx, recoveryTimeout, "the restarted member serves", func() bool { return r.isVoter(ctx) })
	r.result.RestartSeconds = time.Since(startTime).Seconds()
	return err
}

// FormatCatchUpTables lists the events of every catch-up, then the results.
func FormatCatchUpTables(results []CatchUpResult) string {
	events := NewTable("Server", "Second", "Event", "Received", "Directory", "Status")
	summary := NewTable("Server", "Link cap", "Time to voter", "Disruptions", "Received", "Link use", "Repeated per disruption", "Peak disk ratio",
		"Hash equal", "Restart", "Write p99 ms", "Worst second", "Failed writes", "Leader changes", "Wrong answers")
	for _, r := range results {
		for _, event := range r.Events {
			events.AddRow(r.Server, fmt.Sprintf("%.1f", event.Second), event.Name, load.FormatBytes(event.ReceivedBytes), load.FormatBytes(event.DirectoryBytes), event.Status)
		}
		if r.Clients == nil {
			summary.AddRow(r.Server, r.Mechanism, "error")
			continue
		}
		timeToVoter, linkUse, repeated := fmt.Sprintf("%.1f s", r.Seconds), "-", "-"
		if !r.IsVoter {
			timeToVoter = "not within " + timeToVoter
		}
		if r.ReceivedBytes > 0 {
			linkUse = fmt.Sprintf("%.0f%%", 100*r.LinkUse)
		}
		if r.RepeatedBytes != nil {
			repeated = load.FormatBytes(*r.RepeatedBytes)
		}
		summary.AddRow(r.Server, r.Mechanism, timeToVoter, len(r.Events)-1, load.FormatBytes(r.ReceivedBytes), linkUse, repeated,
			fmt.Sprintf("%.2f", r.PeakDiskRatio), r.IsHashEqual, fmt.Sprintf("%.1f s", r.RestartSeconds),
			r.Clients.Writes.P99, r.Clients.WorstSecondP99, r.Clients.Writes.FailedCount, len(r.Clients.LeaderChanges), r.Clients.WrongAnswers)
	}
	return fmt.Sprintf("%s\n%s", events, summary)
}

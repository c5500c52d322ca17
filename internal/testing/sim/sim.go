// Package sim runs a whole cluster on one goroutine from one seed: the real
// replica, storage, state machine, watch hub and catch-up steps, on simulated
// clocks, disks and links. It injects faults, checks safety after every step,
// and checks liveness once a majority is healthy. journal/simulator.md lists the
// faults and the checks.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"
)

// maxEventCount ends a run in which steps request further steps without end.
const maxEventCount = 5_000_000

// Options configures Run.
type Options struct {
	// Trace, unless nil, receives the faults and the members' logs. It does not change the run.
	Trace io.Writer
	// defect is planted in the wiring by the tests of the checks.
	defect defect
}

// Result describes one run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *Violation
	// Digest is a hash of the schedule and of every message.
	Digest uint64
	// Counters says how often each fault and code path occurred.
	Counters map[string]int
}

// Violation is a failed check.
type Violation struct {
	// Property names the check.
	Property string
	Time     time.Duration
	Detail   string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s violated at %v: %s", v.Property, v.Time, v.Detail)
}

// simulation is the state of one run.
type simulation struct {
	options    Options
	random     *rand.Rand
	parameters parameters
	logger     *slog.Logger
	counters   map[string]int
	digest     uint64

	now          time.Duration
	events       eventQueue
	lastSequence uint64

	// hosts[i] has member ID i+1.
	hosts    []*host
	links    [maxScriptedHosts][maxScriptedHosts]link
	faults   faultState
	workload workload
	oracle   oracle
}

// Run simulates the cluster, workload and faults that seed selects.
func Run(seed uint64, options Options) Result {
	return runScenario(seed, options, func(s *simulation) {
		if options.defect == 0 && seed%4 >= 2 || options.defect.needsProxies() {
			s.configureProxies()
		}
		s.workload.order.usesTimeouts = true
		s.selectCopyLimit(seed)
		if options.defect == 0 && seed%5 < 2 {
			// In the other runs, every lag beyond the log in memory needs an import.
			s.parameters.storage.MinDiskLogVersions, s.parameters.raft.MaxLogBytes = 1, 1<<10
		}
		if options.defect == 0 && seed%3 == 0 {
			s.selectLearners()
		}
		if options.defect == 0 && seed%7 < 3 {
			s.enableForwarding()
		}
		s.foundCluster()
		s.startWorkload()
		s.startFaults()
		s.runFor(s.parameters.faultDuration)
		s.checkMajorityLiveness()
		s.checkConvergence()
		s.countForwarding()
	})
}

// runScenario calls scenario with parameters that it may change, and no cluster yet.
func runScenario(seed uint64, options Options, scenario func(*simulation)) (result Result) {
	s := &simulation{options: options, random: rand.New(rand.NewPCG(seed, 0)), counters: map[string]int{}}
	s.logger = s.newLogger()
	defer func() {
		switch cause := recover().(type) {
		case nil:
			s.releaseMemory()
		case *Violation:
			result.Violation = cause
		default:
			result.Violation = &Violation{"no panic", s.now, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		result.Digest, result.Counters = s.digest, s.counters
	}()
	s.parameters = s.drawParameters()
	s.parameters.sharesClientInterface = seed%2 == 0
	s.parameters.checkpointProbability = [...]float64{0, 0, 0, 0.7, 1}[seed%5]
	s.logger.Info("starting", "parameters", fmt.Sprintf("%+v", s.parameters))
	scenario(s)
	return result
}

func (s *simulation) newLogger() *slog.Logger {
	if s.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(s.options.Trace, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				attribute.Value = slog.StringValue(fmt.Sprintf("%.6f", s.now.Seconds()))
			}
			return attribute
		},
	}))
}

func (s *simulation) releaseMemory() {
	for _, h := range s.hosts {
		if h.process != nil {
			h.process.storage.CloseWithoutFlush()
		}
	}
	s.oracle.reference.Close()
}

// fail ends the run with a Violation of property.
func (s *simulation) fail(property, format string, arguments ...any) {
	panic(&Violation{property, s.now, fmt.Sprintf(format, arguments...)})
}

func (s *simulation) count(counter string) { s.counters[counter]++ }

func (s *simulation) addToDigest(value uint64) {
	const prime = 1099511628211
	s.digest = (s.digest ^ value) * prime
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// eventQueue is a heap ordered by time, and then by order of scheduling.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.lastSequence++
	if s.lastSequence > maxEventCount {
		s.fail("bounded work", "more than %d events were scheduled", maxEventCount)
	}
	heap.Push(&s.events, &event{s.now + delay, s.lastSequence, run})
}

// repeat calls run at random intervals with the given mean, until it returns false.
func (s *simulation) repeat(meanInterval time.Duration, run func() bool) {
	var runAndReschedule func()
	runAndReschedule = func() {
		if run() {
			s.schedule(s.drawDuration(2*meanInterval), runAndReschedule)
		}
	}
	s.schedule(s.drawDuration(2*meanInterval), runAndReschedule)
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(*event)
		s.now = next.time
		s.addToDigest(uint64(next.time))
		next.run()
	}
	s.now = end
}

// runUntil runs until findViolation returns "", and fails property with its last result after timeout.
func (s *simulation) runUntil(property string, timeout time.Duration, findViolation func() string) {
	const pollInterval = 50 * time.Millisecond
	for deadline := s.now + timeout; ; s.runFor(pollInterval) {
		violation := findViolation()
		if violation == "" {
			return
		}
		if s.now >= deadline {
			s.fail(property, "after %v, %s\n%s", timeout, violation, s.describeCluster())
		}
	}
}

func (s *simulation) drawBool(probability float64) bool { return s.random.Float64() < probability }

// drawDuration returns a duration in [1 ns, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

// drawLatency is drawDuration, except that 1 draw in 64 has 20 times the limit.
func (s *simulation) drawLatency(limit time.Duration) time.Duration {
	if s.random.IntN(64) == 0 {
		limit *= 20
	}
	return s.drawDuration(limit)
}

func choose[T any](s *simulation, choices ...T) T { return choices[s.random.IntN(len(choices))] }

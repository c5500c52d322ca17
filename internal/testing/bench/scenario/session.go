// Package scenario combines a cluster, a load generator and faults into
// experiments, and formats their results.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

const (
	processCheckInterval = 200 * time.Millisecond
	// restartTimeout bounds the time until a started member accepts requests.
	restartTimeout = 2 * time.Minute
	// recoveryTimeout bounds the time until a member has caught up after a fault.
	recoveryTimeout = 5 * time.Minute
	probeTimeout    = time.Second
	// leaderSettleDelay lets the monitor poll every member after a handoff.
	leaderSettleDelay = 300 * time.Millisecond
)

// Target is a cluster with a workload. If Load.Endpoints is empty, each session
// starts the cluster that Testbed describes.
type Target struct {
	Label   string
	Testbed testbed.Config
	Load    load.Config
	// UseSingleEndpoint sends all load to member 0, which is then every fault's fault target.
	UseSingleEndpoint bool
	// ProxyCount processes of Proxy carry the load to a cluster that the session starts.
	ProxyCount int
	Proxy      testbed.Server
	// ReplicaCount replicas of such a cluster carry the load.
	ReplicaCount int
	// Preload, if set, writes further data before the baseline fsync latency applies.
	Preload func(context.Context, *Session) error
}

// Session is a cluster with a prepared data set.
type Session struct {
	Generator *load.Generator

	target   Target
	testbed  *testbed.Testbed // nil for an external cluster
	injector testbed.Injector
	// phaseCount is the number of phases that have started.
	phaseCount int
	// isPassive means that every member has turned off its routing policy.
	isPassive bool
}

// RunSession prepares target, calls run, reads all keys back and cleans up.
func RunSession(ctx context.Context, target Target, run func(context.Context, *Session) error) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer func() {
		if cause := context.Cause(ctx); err != nil && cause != nil && !errors.Is(err, cause) {
			err = errors.Join(err, cause) // Requests report only "context canceled".
		}
	}()
	s := &Session{target: target}
	config := target.Load
	s.injector = testbed.HTTPInjector{Client: load.NewHTTPClient(config.TLS), Endpoints: config.Endpoints, HasBaselineFsync: target.Testbed.HasBaselineFsync}
	if len(config.Endpoints) == 0 {
		server := target.Testbed.Server
		fmt.Fprintf(config.Progress, "starting %d members: %v %s %v\n", target.Testbed.MemberCount, server.Environment, server.Binary, server.Arguments)
		if s.testbed, err = testbed.Start(ctx, target.Testbed); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.testbed.Close()) }()
		defer load.CallPeriodically(processCheckInterval, func() {
			if err := s.testbed.CheckProcesses(); err != nil {
				cancel(err)
			}
		})()
		s.injector, config.Endpoints, config.GetUsage = s.testbed, s.testbed.Cluster.Endpoints(), s.getUsage
		fmt.Fprintf(config.Progress, "endpoints: %v\n", config.Endpoints)
		if config.ReplicaEndpoints, err = s.testbed.StartReplicas(ctx, target.ReplicaCount); err != nil {
			return err
		}
		if config.ProxyEndpoints, err = s.testbed.StartProxies(ctx, target.Proxy, target.ProxyCount); err != nil {
			return err
		}
	}
	if target.UseSingleEndpoint {
		config.SingleEndpoint = config.Endpoints[0]
	}
	if s.Generator, err = load.Start(ctx, config); err != nil {
		return err
	}
	defer s.Generator.Close()
	return s.runAndVerify(ctx, run)
}

func (s *Session) runAndVerify(ctx context.Context, run func(context.Context, *Session) error) error {
	if s.target.Preload != nil {
		if err := s.target.Preload(ctx, s); err != nil {
			return err
		}
	}
	// The baseline starts after the preload, which it would only slow down.
	if err := s.restoreMembers(ctx, s.getAllMembers(), false); err != nil {
		return err
	}
	if err := run(ctx, s); err != nil {
		return errors.Join(err, s.Generator.GetWrongResponses())
	}
	if err := s.Generator.VerifyKeys(ctx); err != nil || s.testbed != nil {
		return err
	}
	return s.Generator.RevokeLeases(ctx)
}

func (s *Session) getUsage() []load.MemberUsage {
	var usages []load.MemberUsage
	for _, member := range s.testbed.Cluster.Members {
		size, _ := member.GetDirectorySize() // An unreadable directory shows as unmeasured.
		usages = append(usages, load.MemberUsage{Usage: member.GetUsage(), DirectoryBytes: size})
	}
	return usages
}

// Timing gives the lengths of a phase.
type Timing struct {
	// Warmup precedes a session's first phase. Later phases have a warm server and
	// use at most maxLaterWarmup.
	Warmup   time.Duration
	Duration time.Duration
}

const maxLaterWarmup = 3 * time.Second

// NewPhase returns the next phase of the session.
func (s *Session) NewPhase(name string, timing Timing) load.Phase {
	s.phaseCount++
	if s.phaseCount > 1 {
		timing.Warmup = min(timing.Warmup, maxLaterWarmup)
	}
	return load.Phase{Name: s.target.Label + " " + name, Warmup: timing.Warmup, Duration: timing.Duration}
}

func (s *Session) getEndpoints() []string { return s.Generator.GetConfig().Endpoints }

func (s *Session) getAllMembers() []int {
	indexes := make([]int, len(s.getEndpoints()))
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

// setFaults applies fault to the members concurrently. It retries for a member
// that has just started.
func (s *Session) setFaults(ctx context.Context, memberIndexes []int, fault testbed.Fault) error {
	memberIDs := s.Generator.GetMonitor().GetMemberIDs()
	return load.RunParallel(ctx, len(memberIndexes), len(memberIndexes), func(ctx context.Context, i int) error {
		var err error
		waitErr := wait.Until(ctx, restartTimeout, "the member accepts the fault", func() bool {
			err = s.injector.SetFault(ctx, memberIndexes[i], fault, memberIDs)
			_, isNetworkError := errors.AsType[*net.OpError](err)
			return !isNetworkError
		})
		return errors.Join(waitErr, err)
	})
}

// startWithFault starts the stopped members. It sets fault twice: what the kernel applies
// takes effect before the start, and what the process applies as soon as it listens.
func (s *Session) startWithFault(ctx context.Context, memberIndexes []int, fault testbed.Fault) error {
	return errors.Join(s.setFaults(ctx, memberIndexes, fault), s.testbed.StartKilled(), s.setFaults(ctx, memberIndexes, fault))
}

// restoreMembers starts the stopped members, and resets the fault state of
// memberIndexes if they have a fault or need the baseline fsync latency.
func (s *Session) restoreMembers(ctx context.Context, memberIndexes []int, hasFault bool) error {
	if s.testbed != nil {
		if err := s.testbed.StartKilled(); err != nil {
			return err
		}
	}
	if !hasFault && !s.target.Testbed.HasBaselineFsync {
		return nil
	}
	return s.setFaults(ctx, memberIndexes, testbed.Fault{})
}

// selectFaultTargets is selectFaultTarget for a role that may name a zone, or a second fault target, which is a follower.
func (s *Session) selectFaultTargets(ctx context.Context, role Role) (faultTargets []int, leader int, err error) {
	if role == RoleLeaderZone || role == RoleFollowerZone {
		return s.selectZoneFaultTargets(ctx, role)
	}
	firstRole, _, hasSecond := strings.Cut(string(role), "+")
	first, leader, err := s.selectFaultTarget(ctx, Role(firstRole))
	if err != nil || !hasSecond {
		return []int{first}, leader, err
	}
	second := slices.IndexFunc(s.getAllMembers(), func(index int) bool { return index != first && index != leader })
	if second < 0 {
		return nil, 0, fmt.Errorf("role %s needs more than %d members", role, len(s.getEndpoints()))
	}
	return []int{first, second}, leader, nil
}

// selectFaultTarget returns a member with the given role, and the leader.
func (s *Session) selectFaultTarget(ctx context.Context, role Role) (faultTarget, leader int, err error) {
	leader, err = s.Generator.GetMonitor().WaitForLeader(ctx)
	if err != nil || role == RoleLeader {
		return leader, leader, err
	}
	if len(s.getEndpoints()) < 2 {
		return 0, 0, errors.New("a cluster with one member has no follower")
	}
	if s.target.UseSingleEndpoint && leader != 0 {
		return 0, leader, nil
	}
	return (leader + 1) % len(s.getEndpoints()), leader, nil
}

// assignSingleEndpointRole moves the leadership until member 0 has role.
func (s *Session) assignSingleEndpointRole(ctx context.Context, role Role) error {
	faultTargets, leader, err := s.selectFaultTargets(ctx, role)
	if err != nil || faultTargets[0] == 0 {
		return err
	}
	if faultTargets[0] == leader {
		return s.moveLeader(ctx, leader, 0)
	}
	return s.moveLeader(ctx, leader, 1)
}

// moveLeader returns once the monitor sees successor as the leader.
func (s *Session) moveLeader(ctx context.Context, leader, successor int) error {
	monitor := s.Generator.GetMonitor()
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	for {
		moveErr := s.callMember(leader, func(client *clientv3.Client) error {
			_, err := client.MoveLeader(ctx, monitor.GetMemberIDs()[successor])
			return err
		})
		err := wait.Sleep(ctx, leaderSettleDelay)
		if err == nil {
			leader, err = monitor.WaitForLeader(ctx)
		}
		if err != nil {
			return fmt.Errorf("move the leadership to member %d: %w", successor, errors.Join(err, moveErr))
		}
		if leader == successor {
			return nil
		}
	}
}

// callMember passes call a client that is connected to one member only.
func (s *Session) callMember(index int, call func(*clientv3.Client) error) error {
	client, err := load.NewClient(s.getEndpoints()[index:index+1], s.target.Load.TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	return call(client)
}

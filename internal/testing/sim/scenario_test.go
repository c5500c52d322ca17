package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/node/replica"
)

// runScripted runs script on a loaded cluster without random faults or client
// compactions, and then checks convergence. It returns the counters.
func runScripted(t *testing.T, initialMemberCount int, script func(*simulation)) map[string]int {
	t.Helper()
	return runConfigured(t, initialMemberCount, func(*parameters) {}, script)
}

// runConfigured is runScripted with the parameters that configure leaves.
func runConfigured(t *testing.T, initialMemberCount int, configure func(*parameters), script func(*simulation)) map[string]int {
	t.Helper()
	return runSeeded(t, 1, initialMemberCount, configure, script)
}

// runSeeded is runConfigured with the schedule and the remaining parameters that seed selects.
func runSeeded(t *testing.T, seed uint64, initialMemberCount int, configure func(*parameters), script func(*simulation)) map[string]int {
	t.Helper()
	result := runScenario(seed, newTestOptions(), func(s *simulation) {
		p := &s.parameters
		p.initialMemberCount, p.raft.MaxLogBytes, p.chunkBytes, p.triggerProbability = initialMemberCount, 32<<10, 256, 0
		p.keyCount, p.maxValueBytes, p.requestInterval, p.compactionInterval = 12, 300, 8*time.Millisecond, 1000*time.Hour
		p.applyLatency, p.backgroundLatency, p.syncLatency, p.linkLatency = time.Microsecond, 2*time.Millisecond, time.Millisecond, time.Millisecond
		configure(p)
		s.foundCluster()
		s.startWorkload()
		s.runFor(4 * time.Second)
		script(s)
		s.checkConvergence()
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result.Counters
}

func (s *simulation) waitUntil(description string, isDone func() bool) {
	s.runUntil("scenario", progressTimeout, func() string {
		if isDone() {
			return ""
		}
		return "still waiting until " + description
	})
}

func TestHistoryThatNoMemberHasIsCompacted(t *testing.T) {
	counters := runScripted(t, 2, func(s *simulation) {
		for _, h := range s.hosts {
			if !h.injectErasure() {
				s.fail("scenario", "member %d cannot be wiped", h.id)
			}
			s.waitUntilRepaired(h)
		}
	})
	if counters["lost history compacted"] == 0 {
		t.Errorf("no history was lost: %v", counters)
	}
}

func (s *simulation) commitChange(change raft.Change) {
	s.waitUntil("the change is committed", func() bool {
		if leader := s.findLeader(); leader != nil {
			leader.replica.ChangeMembership(change, func(replica.Response, error) {})
		}
		return change.IsReflectedIn(s.oracle.configuration)
	})
}

func TestMemberImportsAfterAllItsPeersWereReplaced(t *testing.T) {
	counters := runScripted(t, 3, func(s *simulation) {
		absent := s.hosts[0]
		s.faults.isPermanent = true
		absent.injectCrash()
		for _, replaced := range s.hosts[1:3] {
			added := s.addJoiner()
			member := added.describeMember()
			member.IsLearner = true
			s.commitChange(raft.Change{Type: raft.ChangeAdd, Member: member})
			s.commitChange(raft.Change{Type: raft.ChangePromote, Member: member})
			s.commitChange(raft.Change{Type: raft.ChangeRemove, Member: replaced.describeMember()})
		}
		s.runFor(2 * time.Second)
		clear(s.counters)
	})
	if counters["import finished"] == 0 {
		t.Errorf("the absent member needed no import: %v", counters)
	}
}

// proposeHashCheck returns a function that reports whether the proposal is finished, and its error.
func (h *host) proposeHashCheck() func() (bool, error) {
	isDone, proposalErr := false, error(nil)
	h.process.replica.Propose(state.NewHashCheckCommand(), func(_ state.Result, err error) { isDone, proposalErr = true, err })
	h.process.finishStep()
	return func() (bool, error) { return isDone, proposalErr }
}

func (s *simulation) findFollower() *host {
	if s.hosts[0].process == s.findLeader() {
		return s.hosts[1]
	}
	return s.hosts[0]
}

func (s *simulation) cutLink(a, b *host, duration time.Duration) {
	a.getLink(b.id).blockedUntil, b.getLink(a.id).blockedUntil = s.now+duration, s.now+duration
}

func TestCutLinkToLeaderIsRelayed(t *testing.T) {
	runScripted(t, 5, func(s *simulation) {
		leader, follower := s.findLeader(), s.findFollower()
		term := leader.replica.GetTerm()
		s.cutLink(leader.host, follower, 3*time.Second)
		getOutcome := follower.proposeHashCheck()
		s.runFor(2500 * time.Millisecond)
		decision, _ := follower.process.replica.GetDecision()
		if isDone, err := getOutcome(); !isDone || err != nil || decision.Mode != routing.ModeServe || leader.replica.GetTerm() != term {
			s.fail("scenario", "isDone=%v err=%v mode=%v, expected a success in mode serve and term %d", isDone, err, decision.Mode, term)
		}
	})
}

// The former leader does not probe the member whose removal it has appended, so that member relays to it.
func TestMemberFollowsLeaderWhoseRemovalIsUncommitted(t *testing.T) {
	runScripted(t, 3, func(s *simulation) {
		former, removed := s.findLeader(), s.findFollower()
		hasResponse := false
		former.replica.ChangeMembership(raft.Change{Type: raft.ChangeRemove, Member: removed.describeMember()}, func(replica.Response, error) { hasResponse = true })
		// The leader appends the removal only while the others answer. The links fail before they receive it.
		for !hasResponse && !former.status.Configuration.IsRemoved(removed.id) {
			s.runFor(time.Microsecond)
		}
		for _, peer := range s.hosts {
			s.cutLink(former.host, peer, time.Hour)
		}
		s.waitUntil("the request has timed out and its target leads", func() bool {
			leader := s.findLeader()
			if leader != nil && leader != former && leader != removed.process {
				leader.replica.HandOff(removed.id, "the scenario asked for it")
			}
			return hasResponse && leader == removed.process
		})
		if !former.status.Configuration.IsRemoved(removed.id) {
			s.fail("scenario", "member %d has not appended the removal of member %d", former.id, removed.id)
		}
		for _, peer := range s.hosts {
			if peer != removed {
				s.cutLink(former.host, peer, 0)
			}
		}
		s.waitUntil("the former leader follows the new one", func() bool { return former.status.Leader == removed.id })
	})
}

func TestIsolatedMemberRedirectsWritesThatItHeldBack(t *testing.T) {
	runScripted(t, 5, func(s *simulation) {
		follower := s.findFollower()
		for _, peer := range s.hosts {
			s.cutLink(follower, peer, time.Second)
		}
		follower.proposeHashCheck()
		s.runFor(55 * time.Millisecond)
		getOutcome := follower.proposeHashCheck()
		s.runFor(50 * time.Millisecond)
		if _, err := getOutcome(); !errors.Is(err, apierror.ErrRedirect) {
			s.fail("scenario", "err=%v, expected ErrRedirect", err)
		}
	})
}

func TestOneOfTwoVotersRecoversFromFailedSync(t *testing.T) {
	counters := runScripted(t, 2, func(s *simulation) {
		s.hosts[0].injectFailedSync()
		s.runFor(time.Second)
	})
	if counters["exit after a disk error"] != 1 || counters["quarantine"] != 0 {
		t.Errorf("expected one exit that keeps the data: %v", counters)
	}
}

// Copies of a pending write would lengthen the delay that caused them, until the disks never catch up.
func TestSlowCommitsAppendNoWriteTwice(t *testing.T) {
	counters := runScripted(t, 3, func(s *simulation) {
		for _, h := range s.hosts {
			h.stalledUntil = s.now + 3*time.Second
		}
		s.runFor(3 * time.Second)
	})
	if count := counters["duplicate batch dropped"]; count != 0 {
		t.Errorf("one leader appended %d duplicates, expected 0", count)
	}
}

func TestMassExpiryEndsWithinOneSecond(t *testing.T) {
	const leaseCount, ttlSeconds = 40_000, 2
	runScripted(t, 3, func(s *simulation) {
		s.parameters.linkLatency = 5 * time.Millisecond
		leader, grantedCount := s.findLeader(), 0
		var clients []*leaseClient
		for range leaseCount {
			client := &leaseClient{id: int64(len(s.workload.leases) + 1), ttl: ttlSeconds * time.Second, renewedAt: s.now}
			s.workload.leases, clients = append(s.workload.leases, client), append(clients, client)
			leader.submitWrite(&write{
				command:   state.NewLeaseGrantCommand(client.id, ttlSeconds),
				execute:   func() outcome { return s.oracle.model.grantLease(client.id) },
				onSuccess: func() { grantedCount++ },
			})
		}
		leader.finishStep()
		s.waitUntil("all leases are granted", func() bool { return grantedCount == leaseCount })
		s.runFor((ttlSeconds + 1) * time.Second)
		if index := slices.IndexFunc(clients, func(c *leaseClient) bool { return c.expiry == nil }); index >= 0 {
			t.Errorf("lease %d of %d exists 1 s after its TTL", index, leaseCount)
		}
	})
}

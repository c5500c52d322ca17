package replica

import (
	"errors"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/health"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/kv/state"
)

// slowLink connects a follower to its leader, and delays what the follower sends from onsetTime on.
type slowLink struct {
	discardNetwork
	follower      *Replica
	leaderMonitor *health.Monitor
	onsetTime     time.Duration
	// getDelay returns the delay of a probe that is sent at onsetTime+elapsed.
	getDelay      func(elapsed time.Duration) time.Duration
	inFlight      []delayedProbe
	redirectCount int
}

type delayedProbe struct {
	sentAt, dueAt time.Duration
	data          []byte
}

func newSlowLink(t *testing.T, onsetTime time.Duration, getDelay func(time.Duration) time.Duration) *slowLink {
	link := &slowLink{leaderMonitor: health.New(health.Config{ID: 2, Incarnation: 2}, 0), onsetTime: onsetTime, getDelay: getDelay}
	link.leaderMonitor.SetMembers(0, []health.Member{{ID: 1}, {ID: 2}})
	r := newFollower(t, link)
	r.serving.mode, r.status.Leader, r.resendsAll, link.follower = routing.ModeServe, 2, false, r
	return link
}

func (l *slowLink) GetUnacknowledgedAge(uint64) time.Duration {
	if len(l.inFlight) == 0 {
		return 0
	}
	return l.follower.now - l.inFlight[0].sentAt
}

// runUntil exchanges probes until onsetTime+elapsed. From onsetTime on, each tick adds a write that never commits.
func (l *slowLink) runUntil(t *testing.T, elapsed time.Duration) {
	for r := l.follower; r.now < l.onsetTime+elapsed; r.now += TickInterval {
		dueAt := r.now
		if r.now >= l.onsetTime {
			dueAt += l.getDelay(r.now - l.onsetTime)
			r.proposals.accept([]proposal{{command: state.NewCompactCommand(1), done: func(_ state.Result, err error) {
				if errors.Is(err, apierror.ErrRedirect) {
					l.redirectCount++
				}
			}}})
		}
		r.monitor.Tick(r.now, health.Report{}, health.Slowness{}, func(to uint64, probe []byte) {
			if to == 2 {
				l.inFlight = append(l.inFlight, delayedProbe{r.now, dueAt, append([]byte(nil), probe...)})
			}
		})
		var err error
		for ; len(l.inFlight) > 0 && l.inFlight[0].dueAt <= r.now; l.inFlight = l.inFlight[1:] {
			err = errors.Join(err, l.leaderMonitor.HandleProbe(r.now, 1, l.inFlight[0].data))
		}
		l.leaderMonitor.Tick(r.now, health.Report{}, health.Slowness{}, func(_ uint64, probe []byte) {
			err = errors.Join(err, r.monitor.HandleProbe(r.now, 2, probe))
		})
		if err != nil {
			t.Fatal(err)
		}
		r.links.update()
		r.proposals.send(r.importState.isActive)
		r.outbox.flush()
	}
}

func getConstantDelay(time.Duration) time.Duration { return 200 * time.Millisecond }

func TestWritesStayOutOfSlowLinkUntilRedirect(t *testing.T) {
	const decisionTime, maxSentCount = 350 * time.Millisecond, 6
	for name, getDelay := range map[string]func(time.Duration) time.Duration{
		"constant delay": getConstantDelay,
		"growing queue":  func(elapsed time.Duration) time.Duration { return min(7*elapsed, 150*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			for onsetTime := time.Second; onsetTime < 2*time.Second; onsetTime += TickInterval {
				link := newSlowLink(t, onsetTime, getDelay)
				link.runUntil(t, decisionTime-TickInterval)
				link.follower.serving.mode = routing.ModeRedirectCalls
				link.runUntil(t, decisionTime)
				sentCount, writeCount := len(link.follower.proposals.sent), int(decisionTime/TickInterval)
				if sentCount > maxSentCount || sentCount+link.redirectCount != writeCount {
					t.Fatalf("onsetTime=%v: sentCount=%d and redirectCount=%d of %d writes, expected sentCount<=%d and redirects for the rest",
						onsetTime, sentCount, link.redirectCount, writeCount, maxSentCount)
				}
			}
		})
	}
}

func TestLastingDelayIsNotStall(t *testing.T) {
	for onsetTime := time.Second; onsetTime < 2*time.Second; onsetTime += TickInterval {
		link := newSlowLink(t, onsetTime, getConstantDelay)
		link.runUntil(t, maxQueueDelay)
		if actual, expected := len(link.follower.proposals.sent), int(maxQueueDelay/TickInterval); actual != expected {
			t.Fatalf("onsetTime=%v: sentCount=%d after maxQueueDelay, expected %d", onsetTime, actual, expected)
		}
	}
}

func TestLeaderChangeKeepsWritesOutOfStalledLink(t *testing.T) {
	link := newSlowLink(t, time.Second, getConstantDelay)
	link.runUntil(t, 100*time.Millisecond)
	r := link.follower
	expected := len(r.proposals.sent)
	heartbeat := raft.Message{Type: raft.MessageHeartbeat, From: 3, To: 1, Term: 2, Flags: raft.FlagHasExtension, Extension: raft.Extension{MaxVersion: version.MaxCluster}}
	r.HandleMessage(3, pool.Clone(sealFrame(raft.AppendMessage(newFrame(frameRaft, 0), &heartbeat))))
	r.nextTickAt = r.now + TickInterval
	r.Step(r.now)
	if r.status.Leader != 3 || len(r.proposals.sent) != expected {
		t.Errorf("leader=%d and sentCount=%d, expected 3 and %d", r.status.Leader, len(r.proposals.sent), expected)
	}
}

func (discardNetwork) HasPartialProgress(uint64) bool { return false }

func (discardNetwork) HasPartialReceipt(uint64) bool { return false }

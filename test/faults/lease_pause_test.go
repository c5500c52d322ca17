package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// isPaused reports whether every thread of member has stopped.
func isPaused(member *harness.Member) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", member.PID())) // The pattern is valid.
	for _, path := range paths {
		if status, err := os.ReadFile(path); err == nil && !strings.Contains(string(status), "State:\tT") {
			return false
		}
	}
	return true
}

// pauseMembers returns a lower bound of the time for which all members were stopped.
func pauseMembers(t *testing.T, members []*harness.Member, duration time.Duration) time.Duration {
	for _, member := range members {
		harness.RequireNoError(t, member.Pause())
	}
	time.Sleep(time.Millisecond)
	for _, member := range members {
		harness.WaitUntil(t, member.Name+" is paused", func() bool { return isPaused(member) })
	}
	pausedAt := time.Now()
	time.Sleep(duration)
	measured := time.Since(pausedAt)
	for _, member := range members {
		harness.RequireNoError(t, member.Resume())
	}
	return measured
}

// Every delay of the test or of a member increases the measured serving time, so
// a slow machine cannot make this test fail.
func TestPausesDoNotCountAgainstLease(t *testing.T) {
	// The election timeout exceeds the pauses, so that nothing restarts the TTL.
	const ttl, runDuration, electionFlag = 2 * time.Second, 100 * time.Millisecond, "--election-timeout=1000"
	t.Parallel()
	for _, test := range []struct {
		name                  string
		pauseDuration         time.Duration
		pausesLeader          bool
		heartbeatMilliseconds int
	}{
		{"all members for 30 ms", 30 * time.Millisecond, true, 100},
		{"all members for 150 ms", 150 * time.Millisecond, true, 100},
		{"all followers for 100 ms", 100 * time.Millisecond, false, 100},
		{"all followers for 150 ms", 150 * time.Millisecond, false, 100},
		{"all members for 30 ms with frequent heartbeats", 30 * time.Millisecond, true, 20},
		{"all members for 150 ms with frequent heartbeats", 150 * time.Millisecond, true, 20},
		{"all followers for 150 ms with frequent heartbeats", 150 * time.Millisecond, false, 20},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, Arguments: []string{electionFlag, fmt.Sprint("--heartbeat-interval=", test.heartbeatMilliseconds)}})
			leader, paused := cluster.WaitForLeader(), cluster.Members
			if !test.pausesLeader {
				paused = cluster.ListOthers(leader)
			}
			client := cluster.NewClient(leader)
			startedAt := time.Now()
			granted, err := client.Grant(harness.NewContext(t), int64(ttl.Seconds()))
			harness.RequireNoError(t, err)
			var pausedTime time.Duration
			// The pauses end within the TTL, so the expiry is seen without delay.
			for time.Since(startedAt)+test.pauseDuration+runDuration < ttl {
				pausedTime += pauseMembers(t, paused, test.pauseDuration)
				time.Sleep(runDuration)
			}
			waitForExpiry(t, client, granted.ID)
			if servingTime := time.Since(startedAt) - pausedTime; servingTime < ttl {
				t.Fatalf("the lease expired after %v of service and %v of pauses, expected at least %v of service", servingTime, pausedTime, ttl)
			}
		})
	}
}

func waitForExpiry(t *testing.T, client *clientv3.Client, id clientv3.LeaseID) {
	t.Helper()
	ctx := harness.NewContext(t)
	harness.WaitUntil(t, "the lease has expired", func() bool {
		response, err := client.TimeToLive(ctx, id)
		return err == nil && response.TTL == -1
	})
}

// These pauses are shorter than a tick, so no step of the member is late enough to reveal them.
func TestShortPausesDoNotCountAgainstLease(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Arguments: []string{"--election-timeout=1000"}})
	checkLeaseUnderShortPauses(t, cluster, func(duration time.Duration) time.Duration { return pauseMembers(t, cluster.Members, duration) })
}

// checkLeaseUnderShortPauses requires that pause returns a lower bound of the time for which the member did not run.
func checkLeaseUnderShortPauses(t *testing.T, cluster *harness.Cluster, pause func(time.Duration) time.Duration) {
	const ttl = 2 * time.Second
	client, startedAt := cluster.NewClient(cluster.WaitForLeader()), time.Now()
	granted, err := client.Grant(harness.NewContext(t), int64(ttl.Seconds()))
	harness.RequireNoError(t, err)
	var pausedTime time.Duration
	for time.Since(startedAt) < ttl {
		pausedTime += pause(3 * time.Millisecond)
		time.Sleep(2 * time.Millisecond)
	}
	waitForExpiry(t, client, granted.ID)
	if servingTime := time.Since(startedAt) - pausedTime; servingTime < ttl {
		t.Fatalf("the lease expired after %v of service and %v of pauses, expected at least %v of service", servingTime, pausedTime, ttl)
	}
}

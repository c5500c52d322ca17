package upstream

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wait"
)

const (
	// leaderSearchTimeout is how long streams and calls outlast `no leader`. It covers the delays of two dials of other members.
	leaderSearchTimeout = 3 * time.Second
	// leaderSearchRetryDelay replaces routeRetryDelay meanwhile, because all members may be in an election.
	leaderSearchRetryDelay = 400 * time.Millisecond
)

// leaderSearch is a series of streams and calls that members have ended with `no leader`. Those members may be a cut-off minority.
type leaderSearch struct {
	// deadline is leaderSearchTimeout after the first error. The series ends at expiryTime, unless another error precedes that.
	deadline, expiryTime time.Time
}

// recordError continues or starts a series, which ends after maxGap without an error.
func (s *leaderSearch) recordError(now time.Time, maxGap time.Duration) {
	if now.After(s.expiryTime) {
		s.deadline = now.Add(leaderSearchTimeout)
	}
	s.expiryTime = now.Add(maxGap)
}

func (s *leaderSearch) isActive(now time.Time) bool {
	return now.Before(s.deadline) && now.Before(s.expiryTime)
}

// callWithLeaderSearch is Call, repeated after `no leader` while the proxy dials other members. A call with that
// error had no effect. It returns the error before half of the time that ctx has left is over.
func (c *Cluster) callWithLeaderSearch(ctx context.Context, request Request) (*pool.Buffer, error) {
	response, err := c.Call(ctx, request)
	if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		return response, err
	}
	startTime, timeout := time.Now(), leaderSearchTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, deadline.Sub(startTime)/2)
	}
	for errors.Is(err, rpctypes.ErrGRPCNoLeader) && time.Since(startTime)+leaderSearchRetryDelay < timeout && c.isSearchingForLeader() {
		if wait.Sleep(ctx, leaderSearchRetryDelay) != nil {
			break
		}
		response, err = c.Call(ctx, request)
	}
	return response, err
}

func (c *Cluster) isSearchingForLeader() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.leaderSearch.isActive(time.Now())
}

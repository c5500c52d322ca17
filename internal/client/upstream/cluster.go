package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/base/zone"
	"steadykv.example/steadykv/internal/client/hedging"
)

const (
	defaultRefreshInterval = 90 * time.Second
	// warningInterval is the shortest time between two warnings in the log.
	warningInterval = 5 * time.Second
)

var discardingLogger = slog.New(slog.DiscardHandler)

// Cluster executes the decisions of a hedging.Policy. It is safe for concurrent use, and
// its only goroutines while it is idle are the readers of its connections.
type Cluster struct {
	config Config
	// requiresTLS is set if any given endpoint uses TLS. No endpoint without it is learned then.
	requiresTLS bool
	ctx         context.Context
	cancel      context.CancelCauseFunc

	fence           hedging.Fence
	seenRevision    atomic.Int64
	streamMoveCount atomic.Uint64
	// responseTimeout is the latest result of hedging.Policy.GetResponseTimeout.
	responseTimeout atomic.Int64
	pingCount       atomic.Uint64

	// mutex guards the fields below. It is released by unlock.
	mutex  sync.Mutex
	policy *hedging.Policy
	// clusterID is the latest of policy that is not 0.
	clusterID uint64
	// links has the open connections, including those of retired members.
	links []*link
	// dials has the function that cancels each dial in progress.
	dials map[*hedging.Endpoint]context.CancelFunc
	// maintenanceTimer is set for maintenanceTime.
	maintenanceTimer, refreshTimer *time.Timer
	maintenanceTime                time.Time
	// needsToken is set if the membership must be read with a caller's token.
	needsToken bool
	sessions   sessions
	// lastErr is the latest failure of an endpoint.
	lastErr                         error
	warningTime, routeFailureTime   time.Time
	unknownOutcomeCount, probeCount uint64
	leaderSearch                    leaderSearch
	backlogBackoff                  backlogBackoff
}

// New returns a Cluster that connects in the background.
func New(config Config) (*Cluster, error) {
	urls, requiresTLS, err := parseEndpoints(config.Endpoints, config.TLS != nil)
	if err := errors.Join(err, zone.Validate(config.Zone)); err != nil {
		return nil, err
	}
	if config.Dial == nil {
		config.Dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	config.Logger, config.RefreshInterval = cmp.Or(config.Logger, discardingLogger), cmp.Or(config.RefreshInterval, defaultRefreshInterval)
	c := &Cluster{config: config, requiresTLS: requiresTLS, dials: make(map[*hedging.Endpoint]context.CancelFunc)}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.update(func(now time.Time) {
		c.policy = hedging.New(urls, rand.Uint64(), now)
		if config.IsLocal != nil {
			c.policy.PreferLocalMember(config.IsLocal)
		}
		c.policy.PreferZone(config.Zone)
		c.maintenanceTimer, c.refreshTimer = time.AfterFunc(0, c.maintain), time.AfterFunc(c.drawRefreshDelay(), c.refresh)
	})
	return c, nil
}

// update calls change with the mutex.
func (c *Cluster) update(change func(now time.Time)) {
	c.mutex.Lock()
	defer c.unlock()
	change(time.Now())
}

func (c *Cluster) unlock() {
	c.responseTimeout.Store(int64(c.policy.GetResponseTimeout()))
	if wakeTime := c.policy.GetWakeTime(); !wakeTime.Equal(c.maintenanceTime) && !wakeTime.IsZero() && c.ctx.Err() == nil {
		c.maintenanceTime = wakeTime
		// After Reset of a pending timer, the runtime scans all timers of its processor, which a large program has many of.
		c.maintenanceTimer.Stop()
		c.maintenanceTimer = time.AfterFunc(time.Until(wakeTime), c.maintain)
	}
	c.mutex.Unlock()
}

func (c *Cluster) maintain() {
	c.mutex.Lock()
	defer c.unlock()
	c.maintenanceTime = (time.Time{})
	if c.ctx.Err() != nil {
		return
	}
	c.followEndpoints()
	plan := c.policy.Maintain(time.Now())
	if id := c.policy.GetClusterID(); id != c.clusterID && id != 0 {
		if c.clusterID != 0 {
			c.config.Logger.Warn("the endpoints now belong to another cluster", "previous", fmt.Sprintf("%x", c.clusterID), "cluster", fmt.Sprintf("%x", id))
			c.sessions.slots, c.sessions.unsupportedTime = hedging.Slots{}, time.Time{}
			c.seenRevision.Store(0)
		}
		c.clusterID = id
	}
	if plan.AdoptsRequestIDs {
		c.sessions.unsupportedTime = time.Time{}
	}
	for _, e := range plan.Dials {
		ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
		c.dials[e] = cancel
		go c.connect(ctx, e, c.policy.GetConnectTimeout())
	}
	for _, e := range plan.Abandoned {
		c.dials[e]()
	}
	c.startPings(plan.Pings)
	for _, m := range plan.Probes {
		c.probeCount++
		go c.runProbe(m)
	}
	for _, m := range plan.Retired {
		if m.Err != nil {
			c.recordError(m.Endpoint, m.Err)
		}
		c.findLink(m).retire()
	}
	for _, l := range c.links {
		if len(l.routes) > 0 {
			l.moveRoutes(time.Now())
		}
	}
}

// recordError requires the mutex.
func (c *Cluster) recordError(e *hedging.Endpoint, err error) {
	c.lastErr = fmt.Errorf("%s: %w", e.URL, err)
	if time.Since(c.warningTime) >= warningInterval && c.ctx.Err() == nil {
		c.warningTime = time.Now()
		go c.config.Logger.Warn("not using an endpoint", "endpoint", e.URL, "error", err)
	}
}

// CheckReady returns nil if a member is connected and answers, and otherwise the reason.
func (c *Cluster) CheckReady() error {
	c.mutex.Lock()
	defer c.unlock()
	switch {
	case c.ctx.Err() != nil:
		return ErrClosed
	case c.policy.IsReady():
		return nil
	case c.policy.SelectMember() != nil:
		return errors.New("no connected member serves calls")
	case c.lastErr != nil:
		return fmt.Errorf("no member is connected: %w", c.lastErr)
	}
	return errors.New("no member is connected yet")
}

// CountStreamMove raises Statistics.StreamMoves.
func (c *Cluster) CountStreamMove() { c.streamMoveCount.Add(1) }

// GetStatistics returns a copy of the counters.
func (c *Cluster) GetStatistics() Statistics {
	c.mutex.Lock()
	defer c.unlock()
	counts := c.policy.Statistics
	statistics := Statistics{
		Calls: counts.Calls, HedgedCopies: counts.HedgedCopies, FailoverCopies: counts.FailoverCopies, Dials: counts.Dials, Switches: counts.Switches,
		UnknownOutcomes: c.unknownOutcomeCount, SessionsOpened: c.sessions.openedCount, HasRequestIDs: c.sessions.unsupportedTime.IsZero(),
		Pings: c.pingCount.Load(), Probes: c.probeCount,
		StreamMoves: c.streamMoveCount.Load(), IsDisplaced: c.policy.IsDisplaced() && c.ctx.Err() == nil,
	}
	for _, m := range c.policy.ListMembers() {
		statistics.Endpoints = append(statistics.Endpoints, m.Endpoint.URL)
	}
	return statistics
}

// Close ends all calls, routes and connections.
func (c *Cluster) Close() {
	c.mutex.Lock()
	defer c.unlock()
	c.cancel(ErrClosed)
	c.maintenanceTimer.Stop()
	c.refreshTimer.Stop()
	for _, l := range c.links {
		l.endRoutes(ErrClosed)
		l.Close(ErrClosed)
	}
}

package upstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/client/hedging"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

const (
	// dialTimeout is gRPC's. A member that paces a fleet's handshakes counts on it.
	dialTimeout = 20 * time.Second
	// deadTimeout closes a connection on which nothing is answered.
	deadTimeout = 20 * time.Second
	// streamPingInterval is the shortest time between the pings that a stream's late responses cause.
	streamPingInterval = 100 * time.Millisecond
	// maxStreamPingInterval ends the doubling of the time between the pings for one response.
	maxStreamPingInterval = 400 * time.Millisecond
)

var (
	errDead        = errors.New("the member has not answered for " + deadTimeout.String())
	errSlowConnect = errors.New("the endpoint is as slow as the connected members, so the network may be saturated")
)

// link is the connection of a hedging.Member.
type link struct {
	*grpcclient.Connection
	cluster *Cluster
	member  *hedging.Member
	// The cluster's mutex guards the fields up to idleProbe.
	routes    map[*Route]struct{}
	isRetired bool
	// hasMovableRoutes is false only if no route satisfies Metadata.isMovable.
	hasMovableRoutes bool
	// hasFinalRoutes is false only if all routes without a JWT accept a redirect.
	hasFinalRoutes bool
	pingTime       time.Time
	// isCheckingQuorum is set while a timer of checkQuorum runs. hasCommitted is set if a write has succeeded since its start.
	isCheckingQuorum, hasCommitted bool
	// recheckTime is when maintain runs for a route that moveRoutesWhere has deferred.
	recheckTime time.Time
	upload      uploadProgress
	idleProbe   hedging.IdleProbe
	// idleTimer runs while idleTimeout is not 0.
	idleTimer   *time.Timer
	idleTimeout atomic.Int64
	isProbing   atomic.Bool
	backlog     backlogProbe

	// While responseTimer runs, awaitedRead is the result of CountReads that shows a response. Otherwise it is 0.
	responseTimer *time.Timer
	awaitedRead   atomic.Uint64

	// overflowLock has the size 1, and guards overflow.
	overflowLock *semaphore.Weighted
	overflow     []*grpcclient.Connection
}

// findLink requires the mutex. It returns nil only for a retired member.
func (c *Cluster) findLink(m *hedging.Member) *link {
	for _, l := range c.links {
		if l.member == m {
			return l
		}
	}
	return nil
}

func (c *Cluster) connect(ctx context.Context, e *hedging.Endpoint, connectTimeout time.Duration) {
	connection, identity, roundTrip, err := c.dialMember(ctx, e.URL, connectTimeout)
	c.update(func(now time.Time) {
		isAbandoned := errors.Is(ctx.Err(), context.Canceled)
		c.dials[e]()
		delete(c.dials, e)
		if err = cmp.Or(err, context.Cause(c.ctx)); err == nil {
			c.needsToken = c.needsToken || len(identity.Members) == 0
			c.addLink(connection, c.policy.RecordConnection(e, identity, roundTrip, now))
			return
		}
		if connection != nil {
			connection.Close(err)
		}
		if errors.Is(err, errSlowConnect) {
			c.policy.RecordSlowConnect(now)
		}
		c.policy.RecordDialFailure(e, now)
		if isAbandoned {
			return
		}
		c.recordError(e, err)
		if len(c.policy.ListMembers()) == 1 {
			// The endpoint's member may have been replaced.
			go c.readMembership("")
		}
	})
}

// dialMember returns a connection to url, its identity, and the time that the request for that took.
// connectTimeout, unless it is 0, bounds the wait for the socket.
func (c *Cluster) dialMember(ctx context.Context, url string, connectTimeout time.Duration) (*grpcclient.Connection, hedging.Identity, time.Duration, error) {
	// The policy has only URLs that were parsed before.
	target, _ := parseEndpoint(url, false)
	connection, err := c.dial(ctx, target, connectTimeout)
	if err != nil {
		return nil, hedging.Identity{}, 0, err
	}
	requestTime := time.Now()
	identity, err := c.fetchIdentity(ctx, connection, target)
	if err != nil {
		connection.Close(err)
		return nil, identity, 0, err
	}
	return connection, identity, time.Since(requestTime), nil
}

func (c *Cluster) dial(ctx context.Context, target endpoint, connectTimeout time.Duration) (*grpcclient.Connection, error) {
	network, settings := "tcp", grpcclient.Config{Authority: target.address, Handshake: c.config.Handshake}
	if target.isUnix() {
		network, settings.Authority = "unix", target.getHost()
	}
	if target.usesTLS() {
		settings.TLS = cmp.Or(c.config.TLS.Clone(), &tls.Config{})
		settings.TLS.ServerName, settings.TLS.NextProtos = cmp.Or(settings.TLS.ServerName, target.getHost()), []string{"h2"}
		if c.config.GetAuthorities != nil {
			settings.TLS.RootCAs = c.config.GetAuthorities()
		}
	}
	connectContext, cancel := context.WithTimeout(ctx, cmp.Or(connectTimeout, dialTimeout))
	defer cancel()
	conn, err := c.config.Dial(connectContext, network, target.address)
	if deadline, _ := connectContext.Deadline(); err != nil && connectTimeout > 0 && !time.Now().Before(deadline) {
		return nil, errSlowConnect
	} else if err != nil {
		return nil, err
	}
	return grpcclient.Connect(ctx, conn, settings)
}

func (c *Cluster) addLink(connection *grpcclient.Connection, m *hedging.Member) {
	l := &link{Connection: connection, cluster: c, member: m, overflowLock: semaphore.NewWeighted(1)}
	l.responseTimer = time.AfterFunc(deadTimeout, l.checkResponse)
	l.responseTimer.Stop()
	l.idleTimer = time.AfterFunc(deadTimeout, l.checkIdle)
	l.idleTimer.Stop()
	c.links, m.IsUploading = append(c.links, l), l.isUploading
	context.AfterFunc(connection.Context(), func() {
		c.update(func(now time.Time) {
			if cause := context.Cause(connection.Context()); !l.isRetired {
				c.policy.RemoveMember(m, cause, now)
				c.recordError(m.Endpoint, cause)
				l.retire()
			}
			l.endRoutes(ErrMoved)
		})
	})
}

// retire requires the mutex, and leaves the routes to its caller. The connection stays open for its calls, as long as the member answers.
func (l *link) retire() {
	l.isRetired = true
	l.CloseWhenIdle()
	l.superviseRetirement(0)
	if l.member.Err != nil && l.cluster.policy.IsReady() {
		// The member may have been replaced, and the others may follow before the next refresh.
		go l.cluster.readMembership("")
	}
}

func (l *link) superviseRetirement(previousReadCount uint64) {
	c, readCount := l.cluster, l.CountReads()
	if readCount == previousReadCount {
		l.Close(errDead)
	}
	if l.IsClosed() {
		l.endRoutes(ErrMoved)
		c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
		return
	}
	go l.ping()
	time.AfterFunc(deadTimeout, func() { c.update(func(time.Time) { l.superviseRetirement(readCount) }) })
}

func (l *link) endRoutes(cause error) {
	for r := range l.routes {
		r.cancel(cause)
	}
	l.routes = nil
}

// startPings requires the mutex.
func (c *Cluster) startPings(members []*hedging.Member) {
	for _, m := range members {
		l := c.findLink(m)
		l.pingTime = time.Now()
		go l.ping()
	}
}

func (l *link) ping() {
	hasResponse, isRedirected := l.cluster.pingConnection(l.Connection)
	if !hasResponse {
		return
	}
	l.cluster.update(func(now time.Time) {
		l.cluster.policy.RecordPing(l.member, now)
		if isRedirected {
			l.cluster.policy.RecordRedirectedPing(l.member, now)
		}
	})
}

// pingConnection closes connection if a ping is unanswered after deadTimeout without any data. It is a call, because servers limit HTTP/2's own pings.
func (c *Cluster) pingConnection(connection *grpcclient.Connection) (hasResponse, isRedirected bool) {
	c.pingCount.Add(1)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	cancelAfterSilence(ctx, cancel, connection)
	response, err := fetchResponse(ctx, connection, requestid.PingMethod, nil)
	response.Release()
	if _, hasStatus := status.FromError(err); !hasStatus && (ctx.Err() != nil || connection.IsClosed()) {
		connection.Close(errDead)
		return false, false
	}
	return true, errors.Is(err, apierror.ErrRedirect)
}

// cancelAfterSilence calls cancel after a period of deadTimeout in which nothing has arrived on connection, unless ctx has ended.
func cancelAfterSilence(ctx context.Context, cancel context.CancelFunc, connection *grpcclient.Connection) {
	readCount := connection.CountReads()
	timer := time.AfterFunc(deadTimeout, func() {
		if connection.CountReads() == readCount {
			cancel()
		} else {
			cancelAfterSilence(ctx, cancel, connection)
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// expectResponse says that a stream awaits data, so that a proxy without calls notices an unresponsive member too.
func (l *link) expectResponse() {
	if nextRead := l.CountReads() + 1; l.awaitedRead.Swap(nextRead) != nextRead {
		l.responseTimer.Reset(time.Duration(l.cluster.responseTimeout.Load()))
	}
}

// suspectIfStalled starts the probes of a member that may answer pings, but has left a stream waiting for waitDuration.
func (l *link) suspectIfStalled(waitDuration time.Duration) {
	l.cluster.update(func(now time.Time) {
		if policy := l.cluster.policy; !l.member.IsSuspect() && waitDuration >= policy.GetStallTimeout() {
			policy.SuspectMember(l.member, now)
		}
	})
}

func (l *link) checkResponse() {
	if l.awaitedRead.Swap(0) > l.CountReads() {
		l.cluster.compareMembers()
	}
}

// compareMembers pings all members, after one has been slow to answer a stream.
func (c *Cluster) compareMembers() {
	c.update(func(now time.Time) { c.startPings(c.policy.StartPings(streamPingInterval, now)) })
}

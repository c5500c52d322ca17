package upstream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// A member with --max-concurrent-streams limits each connection. Streams take at most half of a link's
// own connection, so that calls and pings get through. The others use overflow connections to the same member.

const (
	// maxOverflowConnections bounds those of one link.
	maxOverflowConnections = 1024
	// maxOverflowDials bounds the attempts to reach a link's member through a balancer.
	maxOverflowDials = 16
	// overflowCheckInterval is the silence after which an overflow connection is pinged.
	overflowCheckInterval = 5 * time.Second
)

var (
	errOtherMember    = errors.New("the endpoint leads to another member")
	errTooManyStreams = status.Errorf(codes.ResourceExhausted,
		"steadykv: the proxy's streams fill %d connections to a member; raise the members' --max-concurrent-streams", maxOverflowConnections)
)

// placeStream calls start with a connection to l's member that has room for a stream.
func (l *link) placeStream(ctx context.Context, start func(*grpcclient.Connection)) error {
	if l.overflowLock.Acquire(ctx, 1) != nil {
		return convertContextError(ctx)
	}
	defer l.overflowLock.Release(1)
	// A connection that has ended rejects the stream, which then moves.
	if count, limit := l.CountStreams(); count < limit/2 || l.Context().Err() != nil {
		start(l.Connection)
		return nil
	}
	l.overflow = slices.DeleteFunc(l.overflow, func(connection *grpcclient.Connection) bool { return connection.Context().Err() != nil })
	for _, connection := range l.overflow {
		// The last slot is for a ping.
		if count, limit := connection.CountStreams(); count < limit-1 {
			start(connection)
			return nil
		}
	}
	if len(l.overflow) == maxOverflowConnections {
		return errTooManyStreams
	}
	l.expectResponse()
	connection, err := l.dialOverflow(ctx)
	if err != nil && ctx.Err() != nil {
		return convertContextError(ctx)
	} else if err != nil {
		l.cluster.update(func(time.Time) {
			l.cluster.recordError(l.member.Endpoint, fmt.Errorf("connect for streams beyond its --max-concurrent-streams: %w", err))
		})
		return status.Errorf(codes.Unavailable, "steadykv: the proxy cannot open a further connection to a member: %v", err)
	}
	start(connection)
	connection.CloseWhenIdle()
	l.overflow = append(l.overflow, connection)
	go l.superviseOverflow(connection)
	return nil
}

func (l *link) dialOverflow(ctx context.Context) (*grpcclient.Connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for range maxOverflowDials {
		connection, identity, _, err := l.cluster.dialMember(ctx, l.member.Endpoint.URL, 0)
		if err != nil || l.member.HasIdentity(identity) {
			return connection, err
		}
		connection.Close(errOtherMember)
	}
	return nil, errOtherMember
}

// superviseOverflow closes connection if it alone falls unresponsive, which the link's own pings do not show.
func (l *link) superviseOverflow(connection *grpcclient.Connection) {
	for readCount := connection.CountReads(); !connection.IsClosed(); readCount = connection.CountReads() {
		if err := wait.Sleep(l.cluster.ctx, overflowCheckInterval); err != nil {
			connection.Close(ErrClosed)
		} else if count, limit := connection.CountStreams(); count < limit && connection.CountReads() == readCount {
			l.cluster.pingConnection(connection)
		}
	}
}

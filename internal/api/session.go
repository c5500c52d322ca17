package api

import (
	"context"
	"unicode/utf8"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv/internal/grpcserver"
	"steadykv/internal/member"
)

// sessionCall is what a watch or keepalive session needs of its grpcserver.Call.
type sessionCall interface {
	Context() context.Context
	SendMsg(message any) error
	Flush()
	Wake()
	Interrupt(cause error)
	GetCause() error
}

// openSession returns the session of a watch or keepalive stream.
func (c *call) openSession() (grpcserver.Session, error) {
	s := c.server
	if c.method.fullName == pb.Lease_LeaseKeepAlive_FullMethodName {
		return newKeepAliveSession(s, c), nil
	}
	s.overload.admitWatchStream(c.ctx)
	hub := s.member.Watches()
	if hub == nil {
		return nil, member.ErrRedirect
	}
	return s.watches.newSession(hub, c, &watchAccess{access: streamAccess{authorizer: s.authorizer, ctx: c.ctx}}), nil
}

// serveLongLived serves a watch or keepalive stream, or sets c.session. It is never
// shed, and the supervisor can end it by an interrupt, after which it can still send.
func (c *call) serveLongLived() error {
	if !utf8.ValidString(grpcserver.GetMetadata(c.ctx).Get(rpctypes.MetadataClientAPIVersionKey)) {
		return rpctypes.ErrGRPCInvalidClientAPIVersion
	}
	// Registering before the mode is read leaves no gap in which a change is missed.
	if !c.server.streams.add(c, c.Interrupt) || c.connection != nil && c.connection.IsDraining() {
		return member.ErrRedirect
	}
	return c.route()
}

// finishLongLived is finish for a call of serveLongLived.
func (c *call) finishLongLived(err error) error {
	c.server.streams.remove(c)
	if cause := c.GetCause(); cause != nil {
		err = cause
	}
	return c.finish(err)
}

// countedSession adds the dispatcher's accounting to call.session.
type countedSession struct{ call *call }

func (s countedSession) HandleRequest(data []byte) error {
	s.call.countRequest(len(data))
	return s.call.session.HandleRequest(data)
}

func (s countedSession) HandleEOF() { s.call.session.HandleEOF() }

func (s countedSession) SendResponses() (bool, error) {
	isFinished, err := s.call.session.SendResponses()
	if !isFinished {
		return false, nil
	}
	return true, s.call.finishLongLived(err)
}

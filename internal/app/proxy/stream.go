package proxy

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/client/streams"
	"steadykv.example/steadykv/internal/client/upstream"
)

func (c *call) serveSnapshot() error {
	request, err := c.receiveRequest()
	if err != nil {
		return err
	}
	defer request.Free()
	return streams.Call{Cluster: c.cluster, Client: c}.ServeSnapshot(c.Context(), request.ReadOnlyData())
}

func (c *call) serveRangeStream() error {
	request := new(pb.RangeRequest)
	if err := c.RecvMsg(request); err != nil {
		return err
	}
	c.method.counters.ReceivedMessages.Add(1)
	return streams.Call{Cluster: c.cluster, Client: c}.ServeRangeStream(c.Context(), request)
}

// sessionBytes is what a session needs beyond that of a member: a stack, a route and its stream.
const sessionBytes = 12 << 10

// session is the grpcserver.Session of a watch or keepalive stream, and the streams.Client of relayed.
// A child of the call's context would cost a goroutine, so SendResponses passes the call's end on to relayed.
type session struct {
	*call
	relayed *streams.Session
	// result is set before isFinished.
	result     error
	isFinished atomic.Bool
}

func (c *call) serveWatch() error {
	if err := c.Charge(sessionBytes); err != nil {
		return err
	}
	s := &session{call: c}
	s.relayed = streams.Call{Cluster: c.cluster, Client: s}.NewWatchSession(context.Background(), streams.WatchOptions{
		IsClientV3: serving.IsClientV3(c.Context()), ResumesAfterProgress: serving.ResumesAfterProgress(c.Context()), Budget: c.service.watchBudget,
	})
	s.start(0)
	return nil
}

func (c *call) serveKeepAlive() error {
	if err := c.Charge(sessionBytes); err != nil {
		return err
	}
	s := &session{call: c}
	s.relayed = streams.Call{Cluster: c.cluster, Client: s}.NewKeepAliveSession(context.Background())
	if serving.MayBeSingleRenewal(c.Context()) {
		s.start(serving.RenewalGracePeriod)
	} else {
		s.start(0)
	}
	return nil
}

// start runs the session until the call ends, or gracePeriod after the proxy has begun to stop.
func (s *session) start(gracePeriod time.Duration) {
	s.isSession = true
	s.StartSession(s)
	go func() {
		defer context.AfterFunc(s.service.stopping, func() {
			time.AfterFunc(gracePeriod, func() { s.relayed.Cancel(upstream.ErrClosed) })
		})()
		s.result = s.relayed.Run()
		s.isFinished.Store(true)
		s.Wake()
	}()
}

// SendResponse leaves the write to SendResponses, so the responses that arrive meanwhile share it.
func (s *session) SendResponse(head, tail []byte) error {
	defer s.Wake()
	return s.call.SendResponse(head, tail)
}

func (s *session) HandleRequest(data []byte) error {
	s.method.counters.ReceivedMessages.Add(1)
	s.relayed.Submit(data)
	return nil
}

func (s *session) HandleEOF() { s.relayed.HandleEOF() }

func (s *session) SendResponses() (bool, error) {
	if s.isFinished.Load() {
		return true, s.finish(s.result)
	}
	if cause := s.GetCause(); cause != nil {
		s.relayed.Cancel(cause)
	}
	s.Flush()
	return false, nil
}

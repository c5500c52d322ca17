package embedded

import (
	"context"
	"io"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/client/streams"
)

const (
	// maxQueuedResponseBytes stops the member's stream until RecvMsg catches up.
	maxQueuedResponseBytes = 64 << 10
	// maxQueuedRequests makes SendMsg wait.
	maxQueuedRequests = 4096
)

// stream is a grpc.ClientStream, and the streams.Client of its call.
//
// A session takes some requests only after responses have been read, and clientv3 reads none while it sends. So SendMsg
// queues its request. While it waits for room in that queue, responses exceed their bound instead of waiting too.
type stream struct {
	call
	// ctx ends with callerCtx, the stream or the client.
	ctx, callerCtx context.Context
	cancel         context.CancelFunc
	// session is nil for a RangeStream, which starts with its only request.
	session *streams.Session

	mutex sync.Mutex
	// changed is signaled after each change of the fields below, and at the end of ctx.
	changed sync.Cond
	// The first of requests is being submitted. nil stands for the end of the requests.
	requests      []*pool.Buffer
	responses     []*pool.Buffer
	responseBytes int
	// err follows the responses. It is nil until the stream has ended, and io.EOF after a success.
	err error
}

// openStream is a grpc.StreamClientInterceptor.
func (t *transport) openStream(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string,
	open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	isKnown := method == pb.Watch_Watch_FullMethodName || method == pb.Lease_LeaseKeepAlive_FullMethodName || method == pb.KV_RangeStream_FullMethodName
	if !isKnown || ctx.Err() != nil || !t.isCarried(conn, method) {
		return open(ctx, description, conn, method, options...)
	}
	// Before each stream, clientv3 adopts the current value of that field.
	if client := t.client.Load(); client.Token != "" {
		t.login.setToken(client.Token)
	}
	c, err := t.newCall(ctx, method, options)
	if err != nil {
		return nil, err
	}
	s := &stream{call: c, callerCtx: ctx}
	s.changed.L = &s.mutex
	s.ctx, s.cancel = context.WithCancel(ctx)
	stopCanceling := context.AfterFunc(t.closed, s.cancel)
	context.AfterFunc(s.ctx, func() {
		stopCanceling()
		s.mutex.Lock()
		s.unlock()
	})
	switch relayed := (streams.Call{Cluster: t.cluster, Client: s}); method {
	case pb.Watch_Watch_FullMethodName:
		s.session = relayed.NewWatchSession(s.ctx, streams.WatchOptions{IsClientV3: true, ResumesAfterProgress: true})
	case pb.Lease_LeaseKeepAlive_FullMethodName:
		s.session = relayed.NewKeepAliveSession(s.ctx)
	default:
		return s, nil
	}
	go func() { s.finish(s.session.Run()) }()
	return s, nil
}

func (s *stream) unlock() {
	s.changed.Broadcast()
	s.mutex.Unlock()
}

// finish ends the stream with the result of its call, unless it has ended.
func (s *stream) finish(err error) {
	if err == nil {
		err = io.EOF
	} else {
		err = s.convertError(s.callerCtx, err)
	}
	s.mutex.Lock()
	defer s.unlock()
	if s.err == nil {
		s.err = err
	}
	s.cancel()
}

// SendMsg returns io.EOF once the stream has ended. RecvMsg has the reason.
func (s *stream) SendMsg(message any) error {
	request, err := s.encodeRequest(message)
	if err != nil {
		s.finish(err)
		return err
	}
	if s.session != nil {
		return s.queueRequest(request)
	}
	go func() {
		decoded := new(pb.RangeRequest)
		err := proto.Unmarshal(request.Data, decoded)
		if err == nil {
			err = streams.Call{Cluster: s.transport.cluster, Client: s}.ServeRangeStream(s.ctx, decoded)
		}
		s.finish(err)
	}()
	return nil
}

func (s *stream) CloseSend() error {
	if s.session != nil {
		_ = s.queueRequest(nil) // RecvMsg reports the end of the stream.
	}
	return nil
}

func (s *stream) queueRequest(request *pool.Buffer) error {
	s.mutex.Lock()
	defer s.unlock()
	for len(s.requests) >= maxQueuedRequests && s.ctx.Err() == nil {
		s.changed.Wait()
	}
	if s.ctx.Err() != nil {
		return io.EOF
	}
	s.requests = append(s.requests, request)
	if len(s.requests) == 1 {
		go s.submitRequests(request)
	}
	return nil
}

// submitRequests runs while requests, which starts with next, is not empty.
func (s *stream) submitRequests(next *pool.Buffer) {
	for hasNext := true; hasNext; {
		if next == nil {
			s.session.HandleEOF()
		} else {
			s.session.Submit(next.Data)
		}
		s.mutex.Lock()
		removeFirst(&s.requests).Release()
		hasNext = len(s.requests) > 0
		if hasNext {
			next = s.requests[0]
		}
		s.unlock()
	}
}

// removeFirst drops the array of a queue that it empties, so that an idle stream holds none.
func removeFirst(queue *[]*pool.Buffer) *pool.Buffer {
	first := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return first
}

// SendResponse implements streams.Client.
func (s *stream) SendResponse(head, tail []byte) error {
	response := pool.Get(len(head) + len(tail))
	response.Data = append(append(response.Data, head...), tail...)
	s.mutex.Lock()
	defer s.unlock()
	for s.responseBytes >= maxQueuedResponseBytes && len(s.requests) < maxQueuedRequests && s.ctx.Err() == nil {
		s.changed.Wait()
	}
	if s.ctx.Err() != nil {
		return s.ctx.Err()
	}
	s.responses = append(s.responses, response)
	s.responseBytes += len(response.Data)
	return nil
}

func (s *stream) RecvMsg(message any) error {
	response, err := s.takeResponse()
	if err != nil {
		return err
	}
	if err = s.decodeResponse(response, message); err != nil {
		s.finish(err)
	}
	return err
}

func (s *stream) takeResponse() (*pool.Buffer, error) {
	s.mutex.Lock()
	defer s.unlock()
	for len(s.responses) == 0 && s.ctx.Err() == nil {
		s.changed.Wait()
	}
	switch {
	case len(s.responses) > 0:
		response := removeFirst(&s.responses)
		s.responseBytes -= len(response.Data)
		return response, nil
	case s.err != nil:
		return nil, s.err
	}
	return nil, s.convertError(s.callerCtx, s.ctx.Err())
}

func (s *stream) GetCause() error            { return s.ctx.Err() }
func (*stream) ReleaseResponse()             {}
func (s *stream) Context() context.Context   { return s.ctx }
func (*stream) Header() (metadata.MD, error) { return nil, nil }
func (*stream) Trailer() metadata.MD         { return nil }

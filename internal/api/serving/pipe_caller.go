package serving

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// gRPC passes a deadline as a timeout and a cancellation as a later frame, so the handler of a call on a Pipe would
// learn both late. A unary call therefore names its caller's context in the header field pipeCallerKey.
const pipeCallerKey = "steadykv-pipe-caller"

// endedContext replaces the context of a caller that has returned.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func (p *Pipe) registerCaller(ctx context.Context) (_ context.Context, unregister func()) {
	id := strconv.FormatUint(p.callCount.Add(1), 10)
	p.callers.Store(id, ctx)
	return metadata.AppendToOutgoingContext(ctx, pipeCallerKey, id), func() { p.callers.Delete(id) }
}

func (p *Pipe) interceptUnary(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx, unregister := p.registerCaller(ctx)
	defer unregister()
	return invoke(ctx, method, request, response, conn, options...)
}

// interceptStream covers the unary calls that are made as streams. Their contexts must end.
func (p *Pipe) interceptStream(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !description.ClientStreams && !description.ServerStreams {
		var unregister func()
		ctx, unregister = p.registerCaller(ctx)
		context.AfterFunc(ctx, unregister)
	}
	return open(ctx, description, conn, method, options...)
}

// JoinCaller takes the context of a call on p. It returns one whose Deadline and Err also reflect
// the caller's context, and that context. Both results are ctx for a streaming call.
func (p *Pipe) JoinCaller(ctx context.Context) (joined, caller context.Context) {
	id, isUnary := grpcserver.GetMetadata(ctx).Lookup(pipeCallerKey)
	if !isUnary {
		return ctx, ctx
	}
	caller = endedContext
	if found, isWaiting := p.callers.Load(id); isWaiting {
		caller = found.(context.Context)
	}
	return joinedContext{ctx, caller}, caller
}

// joinedContext closes Done once gRPC has passed on the end of caller, which is shortly after Err reports it.
type joinedContext struct {
	context.Context
	caller context.Context
}

func (c joinedContext) Deadline() (time.Time, bool) { return c.caller.Deadline() }

func (c joinedContext) Err() error { return cmp.Or(c.Context.Err(), c.caller.Err()) }

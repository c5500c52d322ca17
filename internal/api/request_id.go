package api

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// identifiedWrite is the part of callMemory for a call of requestid.ServiceName.
type identifiedWrite struct {
	id            requestid.ID
	requestDigest uint64
	// outcome is the error of the write itself, once isRecorded.
	outcome    error
	isRecorded bool
}

// getRequest returns the encoded etcd request of a method with one request.
func (c *call) getRequest() []byte {
	data := c.request.buffer.ReadOnlyData()
	if c.hasRequestID {
		return data[min(len(data), requestid.IDBytes):]
	}
	return data
}

// getCalledMethod returns the full name under which the call arrived.
func (c *call) getCalledMethod() string {
	if c.hasRequestID {
		return requestid.FormatWriteMethod(c.method.fullName)
	}
	return c.method.fullName
}

// isProxyWithAlternative reports whether the caller is a proxy that would take a redirect to a healthy member.
func (c *call) isProxyWithAlternative() bool {
	value := grpcserver.GetMetadata(c.ctx).Get(requestid.ProxyKey)
	if value == requestid.ProxyOnSameMachine {
		decision, _ := c.server.member.GetDecision()
		return c.isRedirectable() && (!canServeLocally(decision.Mode) || c.server.isLeaderless.Load())
	}
	return c.isRedirectable() && value == requestid.ProxyWithAlternative
}

// convertLateError keeps an error that follows the commit of a write with an ID from looking like a rejection.
func (c *call) convertLateError(err error) error {
	if c.hasRequestID && (requestid.IsRejection(status.Code(err)) || errors.Is(err, apierror.ErrRedirect) || errors.Is(err, errNeedsPeer)) {
		return status.Errorf(codes.Unavailable, "steadykv: the request was committed, but has no response: %v", err)
	}
	return err
}

// convertForwardError does the same for an error that grpc-go has made itself, such as ResourceExhausted
// for a reset stream. A peer's rejection arrives in trailers, which have at least its content type.
func convertForwardError(upstream grpc.ClientStream, err error) error {
	if requestid.IsRejection(status.Code(err)) && len(upstream.Trailer()) == 0 {
		return status.Errorf(codes.Unavailable, "steadykv: the forwarded call has no answer: %v", err)
	}
	return err
}

// getIdentifiedWrite returns nil unless the call of ctx has a request ID.
func getIdentifiedWrite(ctx context.Context) *identifiedWrite {
	if memory, hasMemory := ctx.Value(callMemoryKey{}).(*callMemory); hasMemory && memory.call.hasRequestID {
		return &memory.write
	}
	write, _ := ctx.Value(clientWriteKey{}).(*identifiedWrite)
	return write
}

// clientWriteKey is the context key of the *identifiedWrite of proposeWithClientID.
type clientWriteKey struct{}

// proposeWithClientID is propose for the only command of a method that requestid.ServiceName lacks.
// Such a call is sent once, and its requestid.ClientIDKey serves only to retire it.
func (s *backend) proposeWithClientID(ctx context.Context, command state.Command) (state.Result, error) {
	id, err := requestid.ParseID(grpcserver.GetMetadata(ctx).Get(requestid.ClientIDKey))
	if err != nil {
		return state.Result{}, err
	}
	if id != (requestid.ID{}) && s.proposer.OrdersAbandonedWrites() {
		// The digest only has to differ from a retirement's. One of the request would expose its password.
		ctx = context.WithValue(ctx, clientWriteKey{}, &identifiedWrite{id: id, requestDigest: 1})
	}
	return s.propose(ctx, command)
}

func (w *identifiedWrite) appendIdentity(destination []byte, user string) []byte {
	return state.AppendIdentity(destination, w.id, w.requestDigest+xxhash.Sum64String(user))
}

// handleIdentifiedWrite calls the handler of the etcd method, and returns its outcome as a response.
func (c *call) handleIdentifiedWrite(memory *callMemory) (*borrowedMessage, error) {
	reader, write := wire.NewReader(c.request.buffer.ReadOnlyData()), &memory.write
	*write = identifiedWrite{id: requestid.ReadID(reader), requestDigest: xxhash.Sum64(memory.encodedRequest) ^ xxhash.Sum64String(c.method.fullName)}
	if reader.Err() != nil {
		return nil, requestid.ErrMalformedRequest
	}
	startTime := time.Since(c.server.overload.startTime)
	response, err := c.callHandler(memory)
	switch {
	case err == nil:
		c.server.overload.copies.recordWrite(startTime, time.Since(c.server.overload.startTime))
		message := response.(proto.Message)
		data := requestid.AppendOutcome(memory.scratch.AllocateBytes(1 + requestid.MaxPriorityBytes + proto.Size(message))[:0], nil)
		data = requestid.AppendPriority(data, requestid.Priority{IsCritical: memory.fairCall.IsCritical, PrefixLength: memory.criticalPrefixLength})
		data, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(data, message)
		return &borrowedMessage{data: data}, err
	case !write.isRecorded && status.Code(err) == codes.Internal && c.isMalformed():
		// No copy of this request can be applied.
		return &borrowedMessage{data: requestid.AppendOutcome(nil, err)}, nil
	case write.isRecorded && write.outcome != nil:
		return &borrowedMessage{data: requestid.AppendOutcome(nil, write.outcome)}, nil
	case write.isRecorded:
		return nil, c.convertLateError(err)
	}
	return nil, err
}

// isMalformed decodes the request of a unary call again, without calling its handler.
func (c *call) isMalformed() (isMalformed bool) {
	_, _ = c.method.unaryHandler(c.method.service, c.ctx, func(message any) error {
		isMalformed = decodeRequest(c.getRequest(), message) != nil
		return requestid.ErrMalformedRequest
	}, nil)
	return isMalformed
}

// describeSessionService has the methods that open a session, retire an ID and report a restore. The writes use the etcd methods.
func describeSessionService(a *authorizer) *grpc.ServiceDesc {
	open := func(ctx context.Context, request *requestid.OpenRequest) (*borrowedMessage, error) {
		if local := a.backend.reader.Machine(); request.Proxy.ID != 0 && (local == nil || local.ClusterVersion() < version.Cluster5) {
			// A member that lags may not know the current version yet.
			machine, err := a.backend.waitForMachine(ctx)
			if err != nil {
				return nil, err
			}
			if machine.ClusterVersion() < version.Cluster5 {
				request.Proxy = requestid.Proxy{}
			}
		}
		result, err := a.backend.propose(ctx, state.NewOpenSessionCommand(*request))
		return &borrowedMessage{data: requestid.AppendSession(nil, requestid.Session{Index: result.SessionIndex, Secret: request.Secret})}, err
	}
	return &grpc.ServiceDesc{ServiceName: requestid.ServiceName, Methods: []grpc.MethodDesc{{
		MethodName: "Open",
		Handler: func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			reader := wire.NewReader(getCallMemory(ctx).encodedRequest)
			request := requestid.ReadOpenRequest(reader)
			if reader.Finish() != nil {
				return nil, requestid.ErrMalformedRequest
			}
			return serveWrite(ctx, a, acceptAnyUser, open, &request)
		},
	}, {
		MethodName: "Retire",
		Handler: func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return &borrowedMessage{}, a.backend.retireID(ctx, getCallMemory(ctx).encodedRequest)
		},
	}, {
		MethodName: "Succession",
		Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
			succession := a.backend.admin.GetSuccession()
			data := binary.LittleEndian.AppendUint64(wire.AppendBool(nil, a.backend.admin.IsRestored()), succession.Epoch)
			data = requestid.AppendIncarnations(data, a.backend.admin.ListIncarnations())
			return &borrowedMessage{data: wire.AppendBool(data, a.backend.clients.CountConnections() <= requestid.MaxSmallFleetConnections)}, nil
		},
	}}}
}

// retireID serves requestid.RetireMethod. Only the holder of a session causes a log entry.
func (s *backend) retireID(ctx context.Context, request []byte) error {
	reader := wire.NewReader(request)
	id := requestid.ReadID(reader)
	if reader.Finish() != nil {
		return requestid.ErrMalformedRequest
	}
	machine, err := s.waitForMachine(ctx)
	if err != nil {
		return err
	}
	if !machine.HasSession(id.Session) {
		return requestid.ErrUnknownSession
	}
	_, err = s.propose(ctx, state.NewRetirementCommand(id))
	return err
}

package embedded

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/kv/auth/claims"
)

// The writes of a member's Lock and Election services would bypass the Cluster's fence. So, as in a proxy,
// those calls run here. Their KV, Lease and Watch calls take the client's connection, where clientv3 renews its token.

// lockCaller is the connection and the lockservice.LockTokenClient of one call.
type lockCaller struct {
	*call
	conn    *grpc.ClientConn
	options []grpc.CallOption
}

// Invoke and NewStream give each call the credentials of the outer one.
func (c lockCaller) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	return c.conn.Invoke(ctx, method, request, response, c.options...)
}

func (c lockCaller) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return c.conn.NewStream(ctx, description, method, c.options...)
}

// NeedsLockToken reports whether the call has a JWT that expires, and that the client cannot replace.
func (c lockCaller) NeedsLockToken(context.Context) bool {
	caller := c.GetMetadata()
	return !caller.CanLogIn && claims.IsExpiringJWT(caller.Token)
}

// CallMember needs no fence, because a late call with a lock token is harmless.
func (c lockCaller) CallMember(ctx context.Context, fullMethodName string, request, response proto.Message) error {
	return c.Invoke(ctx, fullMethodName, request, response)
}

// callLockService takes a method for which lockservice.IsWriteMethod holds.
func (c *call) callLockService(ctx context.Context, conn *grpc.ClientConn, request []byte, response any, options []grpc.CallOption) error {
	message, isProtobuf := response.(proto.Message)
	if !isProtobuf {
		return status.Errorf(codes.Internal, "grpc: the response is a %T, expected a proto.Message", response)
	}
	shared, err := c.transport.getLockService()
	if err != nil {
		return status.Errorf(codes.Internal, "describe the messages of the Lock service: %v", err)
	}
	caller := lockCaller{call: c, conn: conn}
	for _, option := range options {
		if _, hasCredentials := option.(grpc.PerRPCCredsCallOption); hasCredentials {
			caller.options = append(caller.options, option)
		}
	}
	service := shared.WithClient(caller, caller)
	service.PendingDeletions = &c.transport.pendingDeletions
	return service.CallLocally(ctx, c.method, request, message)
}

func newLockService() (*lockservice.Service, error) { return lockservice.New(nil) }

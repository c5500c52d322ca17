package embedded

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/client/lockservice"
	"steadykv.example/steadykv/internal/client/upstream"
)

// errConnectionClosed is gRPC's error for the calls of a closed connection, which clientv3.IsConnCanceled accepts.
var errConnectionClosed = status.Error(codes.Canceled, "grpc: the client connection is closing")

// call is what the context and the options of a call or stream ask for.
type call struct {
	transport *transport
	method    string
	// fallbackToken applies while the client has none, as it would in the order of gRPC's header fields.
	fallbackToken                 string
	requiresLeader                bool
	maxSendBytes, maxReceiveBytes int
	fields                        []hpack.HeaderField
}

func (t *transport) newCall(ctx context.Context, method string, options []grpc.CallOption) (c call, err error) {
	c = call{transport: t, method: method, maxSendBytes: math.MaxInt32, maxReceiveBytes: math.MaxInt32}
	fields, _ := metadata.FromOutgoingContext(ctx)
	for _, option := range options {
		switch option := option.(type) {
		case grpc.MaxSendMsgSizeCallOption:
			c.maxSendBytes = option.MaxSendMsgSize
		case grpc.MaxRecvMsgSizeCallOption:
			c.maxReceiveBytes = option.MaxRecvMsgSize
		case grpc.PerRPCCredsCallOption:
			if option.Creds.RequireTransportSecurity() && !t.usesTLS {
				return c, status.Error(codes.Unauthenticated, "transport: cannot send secure credentials on an insecure connection")
			}
			added, err := option.Creds.GetRequestMetadata(ctx)
			if err != nil {
				return c, status.Errorf(codes.Unauthenticated, "transport: per-RPC creds failed due to error: %v", err)
			}
			fields = metadata.Join(metadata.New(added), fields)
		}
	}
	if tokens := slices.Concat(fields[rpctypes.TokenFieldNameGRPC], fields[rpctypes.TokenFieldNameSwagger]); len(tokens) > 0 {
		c.fallbackToken = tokens[0]
	}
	c.requiresLeader = slices.Contains(fields[rpctypes.MetadataRequireLeaderKey], rpctypes.MetadataHasLeader)
	c.fields, err = upstream.ConvertMetadata(fields)
	return c, err
}

// GetMetadata returns the client's latest token, so a stream moves with that.
func (c *call) GetMetadata() upstream.Metadata {
	login := &c.transport.login
	return upstream.Metadata{
		Token: cmp.Or(login.getToken(), c.fallbackToken), RequiresLeader: c.requiresLeader, CanLogIn: login.username != "",
		AcceptsProof: upstream.CanAcceptProof(c.method), Fields: c.fields,
	}
}

// encodeRequest returns a buffer that the caller releases.
func (c *call) encodeRequest(message any) (*pool.Buffer, error) {
	request, isProtobuf := message.(proto.Message)
	if !isProtobuf {
		return nil, status.Errorf(codes.Internal, "grpc: error while marshaling: the request is a %T, expected a proto.Message", message)
	}
	byteCount := proto.Size(request)
	if byteCount > c.maxSendBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "trying to send message larger than max (%d vs. %d)", byteCount, c.maxSendBytes)
	}
	buffer := pool.Get(byteCount)
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer.Data, request)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "grpc: error while marshaling: %v", err)
	}
	buffer.Data = data
	return buffer, nil
}

// ReserveResponse rejects a response above the limit of the call, before it is buffered.
func (c *call) ReserveResponse(byteCount int) error {
	if byteCount > c.maxReceiveBytes {
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", byteCount, c.maxReceiveBytes)
	}
	return nil
}

// decodeResponse releases response.
func (c *call) decodeResponse(response *pool.Buffer, message any) error {
	if err := c.ReserveResponse(len(response.Data)); err != nil {
		response.Release()
		return err
	}
	return upstream.DecodeResponse(response, message)
}

// convertError returns what gRPC and a member would. clientv3 repeats any call after Canceled
// or DeadlineExceeded unless ctx has ended, so those follow only that, or the end of the connection.
func (c *call) convertError(ctx context.Context, err error) error {
	switch code := status.Code(err); {
	case ctx.Err() != nil:
		converted := status.FromContextError(ctx.Err())
		if reason := c.transport.cluster.CheckReady(); reason != nil {
			return status.Errorf(converted.Code(), "%s: %v", converted.Message(), reason)
		}
		return converted.Err()
	case c.transport.closed.Err() != nil || errors.Is(err, errConnectionClosed):
		return errConnectionClosed
	case code == codes.Canceled || code == codes.DeadlineExceeded:
		err = rpctypes.ErrGRPCTimeout
	}
	return apierror.PreserveWatches(c.method, c.requiresLeader, apierror.PreventLeaseRetry(c.method, err))
}

func (c *call) callCluster(ctx context.Context, request []byte, response any) error {
	encoded, err := c.transport.cluster.CallForClient(ctx, upstream.Request{Method: c.method, Metadata: c.GetMetadata(), Body: request, ReserveResponse: c.ReserveResponse})
	if err != nil {
		return err
	}
	return c.decodeResponse(encoded, response)
}

// checkLeader returns ErrGRPCNoLeader if the call requires a leader and the cluster has none. It sends an empty Txn, so c must be a call of Txn.
func (c *call) checkLeader(ctx context.Context) error {
	if c.requiresLeader && errors.Is(c.callCluster(ctx, nil, &pb.TxnResponse{}), rpctypes.ErrGRPCNoLeader) {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

// invokeCall is a grpc.UnaryClientInterceptor.
func (t *transport) invokeCall(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !t.isCarried(conn, method) {
		return invoke(ctx, method, request, response, conn, options...)
	}
	c, err := t.newCall(ctx, method, options)
	if err != nil {
		return err
	}
	body, err := c.encodeRequest(request)
	if err != nil {
		return err
	}
	defer body.Release()
	if txn, isTxn := request.(*pb.TxnRequest); isTxn {
		if err := t.pendingDeletions.WaitForDeletions(ctx, txn, c.checkLeader); err != nil {
			return c.convertError(ctx, err)
		}
	}
	if lockservice.IsWriteMethod(method) {
		err = t.lockCalls.runCall(ctx, func(ctx context.Context) error { return c.callLockService(ctx, conn, body.Data, response, options) })
	} else {
		err = c.callCluster(ctx, body.Data, response)
	}
	if loginRequest, isLogin := request.(*pb.AuthenticateRequest); isLogin {
		t.login.recordOutcome(t.client.Load(), loginRequest, response.(*pb.AuthenticateResponse), err)
	}
	if err != nil {
		return c.convertError(ctx, err)
	}
	return nil
}

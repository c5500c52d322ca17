package proxy

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/api/gateway"
	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/client/upstream"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

// call is one gRPC call of a client. It is a streams.Client.
type call struct {
	*grpcserver.Call
	caller
	responseMemory
	// ctx is the context of the call. It ends with callerCtx, which differs from it on the pipe.
	ctx, callerCtx context.Context
	service        *service
	method         *method
	// gatewayRequest is nil unless the responses will be converted to JSON.
	gatewayRequest *gateway.Request
	// startTime is the result of MethodCounters.Start.
	startTime time.Time
	// priority is that of the call's write, once it has succeeded.
	priority requestid.Priority
	// isSession is set once a session has taken over the call.
	isSession bool
	// parts and buffers hold a response without an allocation.
	parts   [2]mem.SliceBuffer
	buffers [2]mem.Buffer
}

func (s *service) dispatch(m *method, stream *grpcserver.Call) error {
	from := s.getCaller(stream.Context())
	c := &call{Call: stream, caller: *from, service: s, method: m, startTime: m.counters.Start()}
	c.ctx, c.callerCtx = stream.Context(), stream.Context()
	if from == s.pipeCaller {
		c.ctx, c.callerCtx = s.pipe.JoinCaller(c.ctx)
		c.gatewayRequest = s.gateway.FindRequest(c.Context())
		if c.gatewayRequest != nil {
			c.account, c.address = c.gatewayRequest.Account, c.gatewayRequest.ClientAddress
			c.gatewayRequest.ReleaseProcessor()
		}
	}
	if err := m.serve(c); !c.isSession {
		return c.finish(err)
	}
	return nil
}

func (c *call) Context() context.Context { return c.ctx }

// finish counts the end of the call, and returns the error for the client.
func (c *call) finish(err error) error {
	c.ReleaseResponse()
	code := codes.OK
	if err != nil {
		code, err = serving.ConvertError(c.Call, c.hasSocket, err)
		err = serving.PreventLeaseRetry(c.Context(), c.method.fullName, err)
		err = serving.PreserveWatches(c.Context(), c.method.fullName, err)
	}
	c.method.counters.Finish(c.startTime, code)
	return err
}

// GetMetadata returns all that a member learns about the caller.
func (c *call) GetMetadata() upstream.Metadata {
	return upstream.Metadata{
		Token: serving.GetToken(c.Context()), RequiresLeader: serving.RequiresLeader(c.Context()), ClientAddress: c.address,
		AcceptsProof: upstream.CanAcceptProof(c.method.fullName) && serving.IsClientV3(c.Context()),
	}
}

// receiveRequest returns the only request of the call, which the caller frees.
func (c *call) receiveRequest() (mem.Buffer, error) {
	request, err := c.Receive()
	if err == nil {
		c.method.counters.ReceivedMessages.Add(1)
	}
	return request, err
}

func (c *call) serveUnary() error {
	request, err := c.receiveRequest()
	if err != nil {
		return err
	}
	defer request.Free()
	response, err := c.callInTurn(request.ReadOnlyData())
	if err != nil {
		return err
	}
	if urls := c.service.settings.AdvertiseClientURLs; len(urls) > 0 && c.method.fullName == pb.Cluster_MemberList_FullMethodName {
		if response.Data, err = replaceClientURLs(response.Data, config.FormatURLs(urls)); err != nil {
			return err
		}
	}
	err = c.SendResponse(response.Data, nil)
	response.Release()
	return err
}

// openClientSession serves requestid.ClientOpenMethod. Its caller may not close the sessions of a proxy.
func (c *call) openClientSession() error {
	request, err := c.receiveRequest()
	if err != nil {
		return err
	}
	defer request.Free()
	reader := wire.NewReader(request.ReadOnlyData())
	if open := requestid.ReadOpenRequest(reader); reader.Finish() != nil || open.Proxy.ID != 0 {
		return requestid.ErrMalformedRequest
	}
	response, err := c.callCluster(requestid.OpenMethod, request.ReadOnlyData())
	if err != nil {
		return err
	}
	defer response.Release()
	return c.SendResponse(response.Data, nil)
}

// callCluster makes a unary call with the caller's credentials.
func (c *call) callCluster(fullMethodName string, request []byte) (*pool.Buffer, error) {
	if frontend := c.service.frontend; frontend != nil && !serving.IsRepeatable(fullMethodName) {
		// A write that was canceled before this one arrived must have raised the fence, or must never be sent.
		if err := frontend.WaitForCancellations(c.Context(), c.GetOpenTime()); err != nil {
			return nil, err
		}
		if c.gated != nil {
			c.gated.RestartLatency() // That wait follows the unread input, and not the window.
		}
	}
	clientID, err := requestid.ParseID(grpcserver.GetMetadata(c.Context()).Get(requestid.ClientIDKey))
	if err != nil {
		return nil, err
	}
	metadata := c.GetMetadata()
	metadata.RejectedCount = c.takeRejectedCount()
	return c.cluster.CallForClient(c.Context(), upstream.Request{
		Method: fullMethodName, Metadata: metadata, Body: request, ClientID: clientID, IsLight: c.account.IsLight(), ReserveResponse: c.ReserveResponse,
		Priority: &c.priority, OnAbandon: func(abandon func()) { grpcserver.CallOnEnd(c.callerCtx, abandon) },
	})
}

func replaceClientURLs(encoded []byte, urls []string) ([]byte, error) {
	var response pb.MemberListResponse
	if err := proto.Unmarshal(encoded, &response); err != nil {
		return nil, err
	}
	for _, listed := range response.Members {
		// A member that has not started has no URL.
		if len(listed.ClientURLs) > 0 {
			listed.ClientURLs = urls
		}
	}
	return proto.Marshal(&response)
}

// SendResponse sends the concatenation of head and tail. An error ends the call.
func (c *call) SendResponse(head, tail []byte) error {
	c.method.counters.SentMessages.Add(1)
	c.parts, c.buffers = [2]mem.SliceBuffer{head, tail}, [2]mem.Buffer{&c.parts[0], &c.parts[1]}
	err := c.sendCounted(c.buffers[:])
	if err != nil {
		c.Interrupt(err)
	} else {
		clear(c.parts[:])
	}
	return err
}

package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// The paths of the calls that read further requests after they have begun to respond.
const (
	watchPath     = "/v3/watch"
	keepAlivePath = "/v3/lease/keepalive"
)

// bodyDiscardTimeout bounds the time for which net/http discards the unread body of a finished stream.
const bodyDiscardTimeout = time.Second

// streamMethod is a bidirectional gRPC method.
type streamMethod struct {
	fullName          string
	request, response proto.Message
	// endsAfterRequests is set if the call ends once the last request is answered.
	endsAfterRequests bool
}

// registerStreamHandlers replaces the generated handlers. Those return while a goroutine
// still reads the body, which net/http forbids, and do not report a malformed request.
func (g *Gateway) registerStreamHandlers() (err error) {
	for path, method := range map[string]streamMethod{
		watchPath:     {pb.Watch_Watch_FullMethodName, new(pb.WatchRequest), new(pb.WatchResponse), false},
		keepAlivePath: {pb.Lease_LeaseKeepAlive_FullMethodName, new(pb.LeaseKeepAliveRequest), new(pb.LeaseKeepAliveResponse), true},
	} {
		err = errors.Join(err, g.mux.HandlePath(http.MethodPost, path, func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
			g.serveStream(writer.(*Request), request, method)
		}))
	}
	return err
}

// startStream lets r respond before its body has ended. net/http cannot reuse an HTTP/1
// connection after such a response, so r closes it unless serveStream has read the whole body.
func (r *Request) startStream() {
	r.isStream = true
	if r.isHTTP1 {
		_ = http.NewResponseController(r).EnableFullDuplex()
		r.Header().Set("Connection", "close")
	}
}

// finishStream follows the last Read.
func (r *Request) finishStream() {
	if r.isHTTP1 && !r.isBodyComplete.Load() {
		_ = http.NewResponseController(r).SetReadDeadline(time.Now().Add(bodyDiscardTimeout))
	}
}

// serveStream returns only after the goroutine that reads the body has ended.
func (g *Gateway) serveStream(r *Request, request *http.Request, method streamMethod) {
	_, marshaler := runtime.MarshalerForRequest(g.mux, request)
	callCtx, cancel := context.WithCancel(request.Context())
	defer cancel()
	ctx, err := runtime.AnnotateContext(callCtx, g.mux, request, method.fullName)
	var stream grpc.ClientStream
	if err == nil {
		stream, err = g.config.Conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method.fullName)
	}
	if err != nil {
		runtime.HTTPError(callCtx, g.mux, marshaler, r, request, err)
		return
	}
	// requestErrors receives the error that ended the requests, if any, and is then closed.
	requestErrors := make(chan error, 1)
	go func() {
		defer close(requestErrors)
		if err := r.sendRequests(stream, marshaler, method); err != nil {
			requestErrors <- convertBodyError(err)
			if !method.endsAfterRequests {
				cancel()
			}
		}
		_ = stream.CloseSend() // It always returns nil.
	}()
	defer func() {
		cancel()
		if !r.isBodyComplete.Load() {
			_ = http.NewResponseController(r).SetReadDeadline(time.Now()) // Both protocols support it.
		}
		for range requestErrors {
		}
	}()
	header, _ := stream.Header() // RecvMsg reports a failure with its status.
	ctx = runtime.NewServerMetadataContext(ctx, runtime.ServerMetadata{HeaderMD: header})
	runtime.ForwardResponseStream(ctx, g.mux, marshaler, r, request, func() (proto.Message, error) {
		response := method.response.ProtoReflect().New().Interface()
		err := stream.RecvMsg(response)
		if r.isBodyComplete.Load() {
			r.Header().Del("Connection") // This has an effect only before the first response.
		}
		if err != nil && len(requestErrors) > 0 {
			err = <-requestErrors
		}
		return response, err
	}, prepareJSONResponse)
}

// sendRequests returns nil at the end of the body or of the call.
func (r *Request) sendRequests(stream grpc.ClientStream, marshaler runtime.Marshaler, method streamMethod) error {
	for decoder, hasSent := marshaler.NewDecoder(r).(runtime.DecoderWrapper), false; ; hasSent = true {
		message, startOffset := method.request.ProtoReflect().New().Interface(), decoder.InputOffset()
		if err := decoder.Decode(message); errors.Is(err, io.EOF) {
			return nil
		} else if hasSent && !method.endsAfterRequests && isStrayData(err, decoder.Buffered()) {
			// As in etcd, the watches continue. Only a read shows that their client has disconnected.
			_, err = io.Copy(io.Discard, r)
			return err
		} else if err != nil {
			return err
		}
		if stream.SendMsg(message) != nil {
			return nil // RecvMsg reports the failure with its status.
		}
		sentBytes := int(decoder.InputOffset() - startOffset)
		if sentBytes > maxChargedBodyBytes {
			// The buffer of a decoder never shrinks. Its unread part is from the last Read.
			unread, _ := io.ReadAll(decoder.Buffered())
			decoder = marshaler.NewDecoder(io.MultiReader(bytes.NewReader(unread), r)).(runtime.DecoderWrapper)
		}
		r.readBytes -= sentBytes
		r.memory.ReleaseRequest(CopyCount * sentBytes)
	}
}

// isStrayData reports whether err is the syntax error of unread data that does not begin a request, such as a C string's terminator.
func isStrayData(err error, unread io.Reader) bool {
	if _, isSyntaxError := errors.AsType[*json.SyntaxError](err); !isSyntaxError {
		return false
	}
	data, _ := io.ReadAll(unread) // It is in memory.
	return !bytes.HasPrefix(bytes.TrimSpace(data), []byte("{"))
}

package api

import (
	"context"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/api/serving"
	"steadykv.example/steadykv/internal/base/apierror"
	"steadykv.example/steadykv/internal/kv/requestid"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

// respondToFirstCall serves conn, and ends its first call with the frames of recordResponse.
func respondToFirstCall(conn net.Conn, recordResponse func(*grpcwire.Output)) {
	var output grpcwire.Output
	output.AddSettings(nil)
	_, _ = io.ReadFull(conn, make([]byte, len(http2.ClientPreface)))
	_, _ = conn.Write(*output.TakeBuffer())
	for framer := http2.NewFramer(nil, conn); ; {
		frame, err := framer.ReadFrame()
		if err != nil {
			return
		}
		if frame.Header().Type == http2.FrameHeaders {
			recordResponse(&output)
			_, _ = conn.Write(*output.TakeBuffer())
		}
	}
}

func TestOnlyAPeersOwnStatusRejectsAForwardedWrite(t *testing.T) {
	trailers := []hpack.HeaderField{{Name: ":status", Value: "200"}, {Name: "content-type", Value: grpcwire.ContentType}, {Name: "grpc-status", Value: "8"}}
	for name, recordResponse := range map[string]func(*grpcwire.Output){
		"status":       func(o *grpcwire.Output) { o.AddHeaders(1, http2.FlagHeadersEndStream, trailers) },
		"flow control": func(o *grpcwire.Output) { o.AddReset(1, http2.ErrCodeFlowControl) },
		"security":     func(o *grpcwire.Output) { o.AddReset(1, http2.ErrCodeInadequateSecurity) },
	} {
		peer, err := serving.NewInternalClient(codec{}, func(context.Context, string) (net.Conn, error) {
			client, server := net.Pipe()
			go respondToFirstCall(server, recordResponse)
			return client, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		defer peer.Close()
		upstream, err := peer.NewStream(t.Context(), &grpc.StreamDesc{}, requestid.OpenMethod)
		if err != nil {
			t.Fatal(err)
		}
		err = upstream.RecvMsg(new(encodedMessage))
		if converted := convertForwardError(upstream, err); !requestid.IsRejection(status.Code(err)) || requestid.IsRejection(status.Code(converted)) != (name == "status") {
			t.Errorf("%s: grpc-go's error %v was converted to %v", name, err, converted)
		}
	}
}

func TestErrorAfterACommitIsNeitherRejectionNorRedirect(t *testing.T) {
	for _, err := range []error{status.Error(codes.ResourceExhausted, "message larger than max"), apierror.ErrRedirect, errNeedsPeer} {
		if converted := status.Convert((&call{hasRequestID: true}).convertLateError(err)); converted.Code() != codes.Unavailable || converted.Message() == status.Convert(err).Message() {
			t.Errorf("%v was converted to %v", err, converted)
		}
	}
}

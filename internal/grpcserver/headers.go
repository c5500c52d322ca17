package grpcserver

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	contentType = "application/grpc"
	// maxStatusMessageBytes keeps the trailers within one frame after percent-encoding.
	maxStatusMessageBytes = 2048
)

// requestHeaders is the meaning of a request's HEADERS frame.
type requestHeaders struct {
	path       string
	isPost     bool
	isGRPC     bool
	timeout    time.Duration
	hasTimeout bool
	// compressor is nil for the identity encoding.
	compressor encoding.Compressor
	metadata   metadata.MD
}

// parseHeaders returns a status error for a field that is malformed or not supported.
func parseHeaders(fields []hpack.HeaderField) (h requestHeaders, err error) {
	for _, field := range fields {
		value := field.Value
		switch field.Name {
		case ":path":
			h.path = value
		case ":method":
			h.isPost = value == "POST"
		case "content-type":
			h.isGRPC = isGRPCContentType(value)
		case "grpc-timeout":
			if h.timeout, h.hasTimeout = parseTimeout(value); !h.hasTimeout {
				err = status.Errorf(codes.Internal, "malformed grpc-timeout %q", value)
			}
		case "grpc-encoding":
			if h.compressor = encoding.GetCompressor(value); h.compressor == nil && value != encoding.Identity {
				err = status.Errorf(codes.Unimplemented, "grpc-encoding %q is not supported", value)
			}
		case ":scheme", ":authority", "te", "user-agent", "grpc-accept-encoding":
		default:
			if strings.HasSuffix(field.Name, "-bin") {
				decoded, decodeErr := base64.RawStdEncoding.DecodeString(strings.TrimRight(value, "="))
				if value = string(decoded); decodeErr != nil {
					err = status.Errorf(codes.Internal, "malformed binary metadata %q: %v", field.Name, decodeErr)
				}
			}
			if h.metadata == nil {
				h.metadata = metadata.MD{}
			}
			h.metadata[field.Name] = append(h.metadata[field.Name], value)
		}
	}
	return h, err
}

func isGRPCContentType(value string) bool {
	suffix, hasPrefix := strings.CutPrefix(value, contentType)
	return hasPrefix && (suffix == "" || suffix[0] == '+' || suffix[0] == ';')
}

// parseTimeout parses up to eight digits and a unit. It saturates at the longest time.Duration.
func parseTimeout(text string) (time.Duration, bool) {
	const units, maxDigitCount = "HMSmun", 8
	if len(text) < 2 || len(text) > maxDigitCount+1 {
		return 0, false
	}
	count, err := strconv.ParseUint(text[:len(text)-1], 10, 32)
	unitIndex := strings.IndexByte(units, text[len(text)-1])
	if err != nil || unitIndex < 0 {
		return 0, false
	}
	unit := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}[unitIndex]
	return min(time.Duration(count), math.MaxInt64/unit) * unit, true
}

var errNotGRPC = status.Error(codes.InvalidArgument, "this HTTP/2 connection serves only gRPC; use HTTP/1.1")

// admitCall returns the method that fields name, or the status error that refuses the call.
func (s *Server) admitCall(ctx context.Context, fields []hpack.HeaderField) (requestHeaders, *method, error) {
	headers, err := parseHeaders(fields)
	selected := s.methods[headers.path]
	switch {
	case !headers.isGRPC || !headers.isPost:
		err = errNotGRPC
	case err != nil:
	case selected == nil:
		err = status.Errorf(codes.Unimplemented, "unknown method %s", headers.path)
	case s.config.Admit != nil:
		err = s.config.Admit(ctx, headers.path, headers.metadata)
	}
	return headers, selected, err
}

// openStream starts the call that frame describes, or refuses it.
func (c *Connection) openStream(frame *http2.MetaHeadersFrame) error {
	id := frame.StreamID
	if id%2 == 0 || id <= c.lastStreamID {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	c.lastStreamID = id
	if limit := c.server.config.MaxConcurrentStreams; c.drain >= drainRefusing || limit != 0 && len(c.streams) >= int(limit) {
		return http2.StreamError{StreamID: id, Code: http2.ErrCodeRefusedStream}
	}
	if frame.Truncated {
		c.refuseCall(frame, status.Errorf(codes.ResourceExhausted, "request headers exceed %d bytes", maxHeaderListBytes))
		return nil
	}
	headers, selected, err := c.server.admitCall(c.ctx, frame.Fields)
	if err != nil {
		c.refuseCall(frame, err)
		return nil
	}

	s := &stream{connection: c, id: id, sendWindow: c.initialSendWindow, isRequestComplete: frame.StreamEnded()}
	s.changed.L = &c.mutex
	s.callState, s.cancel = c.server.newCallState(c.ctx, headers, selected)
	if s.method.hasServerStream {
		s.ctx = context.WithValue(s.ctx, streamKey{}, s)
	}
	c.streams[id] = s
	if !selected.hasServerStream {
		c.unaryCallCount++
	}
	c.server.startHandler(s)
	return nil
}

func (c *Connection) refuseCall(frame *http2.MetaHeadersFrame, err error) {
	httpStatus := "200"
	if errors.Is(err, errNotGRPC) {
		httpStatus = "415"
	}
	c.endResponse(frame.StreamID, appendStatus(appendResponseHeaders(nil, httpStatus, nil), err), frame.StreamEnded())
}

// endResponse sends trailers, and tells a client that is still sending to stop.
func (c *Connection) endResponse(streamID uint32, trailers []hpack.HeaderField, isRequestComplete bool) {
	c.output.addHeaders(streamID, http2.FlagHeadersEndStream, trailers)
	c.countResponseBytes(0)
	if !isRequestComplete {
		c.output.addReset(streamID, http2.ErrCodeNo)
	}
}

func appendResponseHeaders(fields []hpack.HeaderField, httpStatus string, compressor encoding.Compressor) []hpack.HeaderField {
	fields = append(fields, hpack.HeaderField{Name: ":status", Value: httpStatus}, hpack.HeaderField{Name: "content-type", Value: contentType})
	if compressor != nil {
		fields = append(fields, hpack.HeaderField{Name: "grpc-encoding", Value: compressor.Name()})
	}
	return fields
}

// appendStatus appends the trailers for the result of a handler.
func appendStatus(fields []hpack.HeaderField, err error) []hpack.HeaderField {
	result, isStatus := status.FromError(err)
	if !isStatus {
		result = status.FromContextError(err)
	}
	fields = append(fields, hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(result.Code()))})
	if message := result.Message(); message != "" {
		message = strings.ToValidUTF8(message[:min(len(message), maxStatusMessageBytes)], "?")
		fields = append(fields, hpack.HeaderField{Name: "grpc-message", Value: encodeStatusMessage(message)})
	}
	return fields
}

// encodeStatusMessage percent-encodes only the bytes that gRPC and HTTP/2 forbid,
// because grpc-js does not decode the escapes of punctuation such as a comma.
func encodeStatusMessage(message string) string {
	encoded := make([]byte, 0, len(message))
	for i, b := range []byte(message) {
		isOuterSpace := b == ' ' && (i == 0 || i == len(message)-1)
		if b < ' ' || b > '~' || b == '%' || isOuterSpace {
			encoded = fmt.Appendf(encoded, "%%%02X", b)
		} else {
			encoded = append(encoded, b)
		}
	}
	return string(encoded)
}

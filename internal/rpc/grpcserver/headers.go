package grpcserver

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/rpc/grpcwire"
)

const (
	// maxStatusMessageBytes keeps the trailers within one frame after percent-encoding.
	maxStatusMessageBytes = 2048
	// maxAuthorityBytes holds the longest DNS name and a port.
	maxAuthorityBytes = 260
)

// requestHeaders collects the meaning of a request's header fields. It is reused.
type requestHeaders struct {
	server *Server
	// method is nil unless the path names one.
	method                *method
	unknownPath           string
	isPost, isGet, isGRPC bool
	timeout               time.Duration
	hasTimeout            bool
	// isCCore is set for gRPC's C core, which the libraries for Python, C++, Ruby and PHP use.
	isCCore bool
	// compressor is nil for the identity encoding.
	compressor encoding.Compressor
	// metadata and pausesInput are set by admitCall.
	metadata    Metadata
	pausesInput bool
	// err is the status error for a field that is malformed or not supported.
	err error

	listBytes int
	// pseudoFields has a bit for each of pseudoFieldNames that may no longer appear.
	pseudoFields uint8
	// violatesHTTP2 is set by a forbidden field.
	violatesHTTP2 bool

	// encodedFields has all fields in the format of Metadata if Server.servesAllHTTP.
	encodedMetadata, encodedFields, authority []byte
	scratch                                   bytes.Buffer
}

var (
	pseudoFieldNames   = []string{":method", ":scheme", ":path", ":authority"}
	requestHeadersPool = sync.Pool{New: func() any { return new(requestHeaders) }}
)

func newRequestHeaders(server *Server) *requestHeaders {
	h := requestHeadersPool.Get().(*requestHeaders)
	h.server = server
	return h
}

func (h *requestHeaders) release() {
	*h = requestHeaders{encodedMetadata: h.encodedMetadata[:0], encodedFields: h.encodedFields[:0], authority: h.authority[:0], scratch: h.scratch}
	requestHeadersPool.Put(h)
}

// addDecodedField is addField after the checks of HTTP/2.
func (h *requestHeaders) addDecodedField(field grpcwire.HeaderField) {
	h.listBytes += len(field.Name) + len(field.Value) + grpcwire.FieldOverheadBytes
	if h.listBytes > grpcwire.MaxHeaderListBytes {
		return
	}
	switch {
	case !field.IsValid:
		h.violatesHTTP2 = true
	case field.Name[0] != ':':
		h.pseudoFields = math.MaxUint8
	default:
		if index := slices.Index(pseudoFieldNames, string(field.Name)); index < 0 || h.pseudoFields&(1<<index) != 0 {
			h.violatesHTTP2 = true
		} else {
			h.pseudoFields |= 1 << index
		}
	}
	if h.server.servesAllHTTP {
		h.encodedFields = appendMetadataString(appendMetadataString(h.encodedFields, field.Name), field.Value)
	}
	h.addField(field.Name, field.Value)
}

func (h *requestHeaders) addField(name, value []byte) {
	if h.err != nil && string(name) != "content-type" {
		return
	}
	switch string(name) {
	case ":path":
		h.method = h.server.methods[string(value)]
		if h.method == nil {
			h.unknownPath = string(value)
		}
	case ":method":
		h.isPost, h.isGet = string(value) == "POST", string(value) == "GET"
	case "content-type":
		h.isGRPC = isGRPCContentType(string(value))
	case "grpc-timeout":
		h.timeout, h.hasTimeout = ParseTimeout(string(value))
		if !h.hasTimeout {
			h.err = status.Errorf(codes.Internal, "malformed grpc-timeout %q", value)
		}
	case "grpc-encoding":
		h.compressor = encoding.GetCompressor(string(value))
		if h.compressor == nil && string(value) != encoding.Identity {
			h.err = status.Errorf(codes.Unimplemented, "grpc-encoding %q is not supported", value)
		}
	case ":authority":
		h.authority = append(h.authority[:0], value[:min(len(value), maxAuthorityBytes)]...)
	case "user-agent":
		h.isCCore = bytes.Contains(value, []byte("grpc-c/"))
	case ":scheme", "te", "grpc-accept-encoding":
	default:
		if bytes.HasSuffix(name, []byte("-bin")) {
			var err error
			if value, err = base64.RawStdEncoding.AppendDecode(nil, bytes.TrimRight(value, "=")); err != nil {
				h.err = status.Errorf(codes.Internal, "malformed binary metadata %q: %v", name, err)
			}
		}
		h.encodedMetadata = appendMetadataString(appendMetadataString(h.encodedMetadata, name), value)
	}
}

func isGRPCContentType(value string) bool {
	suffix, hasPrefix := strings.CutPrefix(value, grpcwire.ContentType)
	return hasPrefix && (suffix == "" || suffix[0] == '+' || suffix[0] == ';')
}

// ParseTimeout parses up to eight digits and a unit. It saturates at the longest time.Duration.
func ParseTimeout(text string) (time.Duration, bool) {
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

// admitCall follows the last field, and returns the status error that rejects the call.
// It sets h.metadata, to previous if that is equal. It opens memory, unless it fails or the handler of HandleHTTP does that.
func (h *requestHeaders) admitCall(ctx context.Context, previous Metadata, memory *admission.Call) error {
	isHTTP, transportBytes := !h.isGRPC && (h.server.servesAllHTTP || h.isGet && h.server.httpMethod != nil), 0
	if isHTTP {
		h.method, h.encodedMetadata = h.server.httpMethod, h.encodedMetadata[:0]
	}
	h.metadata = previous
	if previous.encoded != string(h.encodedMetadata) {
		h.metadata, transportBytes = Metadata{string(h.encodedMetadata)}, len(h.encodedMetadata)
	}
	switch {
	case h.listBytes > grpcwire.MaxHeaderListBytes:
		return status.Errorf(codes.ResourceExhausted, "request headers exceed %d bytes", grpcwire.MaxHeaderListBytes)
	case isHTTP && h.server.servesAllHTTP:
		return nil
	case isHTTP:
	case !h.isGRPC || !h.isPost:
		return errNotGRPC
	case h.err != nil:
		return h.err
	case h.method == nil:
		return h.server.getUnknownMethodError(h.unknownPath)
	}
	config := &h.server.config
	if config.GetAccount != nil {
		account, class := config.GetAccount(ctx, h.method.fullName)
		if err := memory.Open(account, class, transportBytes); err != nil && config.ConvertRejection != nil {
			return config.ConvertRejection(WithMetadata(ctx, h.metadata), h.method.fullName, err)
		} else if err != nil {
			return err
		}
	}
	if config.Admit != nil {
		err := config.Admit(ctx, h.method.fullName, h.metadata)
		h.pausesInput = errors.Is(err, ErrPauseInput)
		if err != nil && !h.pausesInput {
			memory.Close()
			return err
		}
	}
	return nil
}

func (s *Server) getUnknownMethodError(path string) error {
	if s.config.ResponseUnknownMethod != nil {
		if err := s.config.ResponseUnknownMethod(path); err != nil {
			return err
		}
	}
	return status.Errorf(codes.Unimplemented, "unknown method %s", path)
}

// handleHeaders starts or rejects the call whose complete header block is in f.
func (c *Connection) handleHeaders(f grpcwire.Frame) error {
	if isHandled, err := c.repeatRejection(f); isHandled {
		return err
	}
	headers := newRequestHeaders(c.server)
	defer headers.release()
	if err := c.parser.table.DecodeBlock(f.Payload, &headers.scratch, headers.addDecodedField); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastStreamID == 0 {
		c.authority = string(headers.authority)
	}
	if s := c.streams[f.StreamID]; s != nil && s.http != nil && f.EndsStream() {
		// These are the trailers of a request, which no handler reads.
		f.Payload, f.PaddedBytes = nil, 0
		s.receiveData(f)
		return nil
	}
	if isAccepted, err := c.acceptStream(f.StreamID); !isAccepted {
		return err
	}
	if headers.violatesHTTP2 {
		c.resetStream(f.StreamID, http2.ErrCodeProtocol)
	} else {
		c.openStream(f, headers)
	}
	return nil
}

// acceptStream takes the ID of a new stream. Unless it accepts that, it has reset it, or returns the error that ends the connection.
func (c *Connection) acceptStream(id uint32) (isAccepted bool, err error) {
	if id%2 == 0 || id <= c.lastStreamID {
		return false, grpcwire.ErrProtocol
	}
	c.lastStreamID = id
	switch limit := c.server.config.MaxConcurrentStreams; {
	case c.isClosed:
		return false, net.ErrClosed
	case c.drain >= drainRejecting || limit != 0 && len(c.streams) >= int(limit):
		c.resetStream(id, http2.ErrCodeRefusedStream)
		return false, nil
	}
	return true, nil
}

func (c *Connection) openStream(f grpcwire.Frame, headers *requestHeaders) {
	headers.timeout -= c.parser.getReadDelay()
	s := &stream{connection: c, id: f.StreamID, isRequestComplete: f.EndsStream()}
	err := headers.admitCall(c.ctx, c.parser.metadata, &s.call.memory)
	c.parser.metadata, c.parser.pausesBeforeCall = headers.metadata, headers.pausesInput
	if err != nil {
		c.parser.recordRejection(headers, err)
		c.rejectCall(f, err)
		return
	}
	s.changed.L = &c.mutex
	if headers.isCCore {
		c.hasCCoreCall.Store(true)
	}
	arrival := Arrival{readTime: time.Now(), stream: s}
	s.call.initialize(s, headers, arrival.readTime)
	if headers.method == c.server.httpMethod {
		request, err := headers.newHTTPRequest(f.EndsStream())
		if err != nil {
			s.call.memory.Close()
			c.resetStream(s.id, http2.ErrCodeProtocol)
			return
		}
		if request.Method == http.MethodPost {
			arrival = s.recordArrival(arrival.readTime)
		}
		s.http = &httpStream{stream: s, request: request, arrival: arrival, expectsContinue: strings.EqualFold(request.Header.Get("Expect"), "100-continue")}
	} else {
		if headers.method.isUnrepeatable {
			if arrival = s.recordArrival(arrival.readTime); headers.isCCore {
				arrival, s.isFinalAttempt = c.markFinalAttempt(arrival), true
				headers.timeout -= headers.timeout / cCoreExcessDivisor
			}
		}
		if headers.hasTimeout {
			s.call.ctx.deadline, s.isTooOld = arrival.GetDeadline(headers.timeout), arrival.isTooOld(headers.timeout)
			c.scheduleScan(s.call.ctx.deadline)
		}
	}
	c.streams[s.id] = s
	if !headers.method.hasServerStream {
		c.unaryCallCount++
	}
	c.server.tasks.Add(1)
	c.server.workers.start(&s.call)
}

func (c *Connection) rejectCall(f grpcwire.Frame, err error) {
	httpStatus := "200"
	if errors.Is(err, errNotGRPC) {
		httpStatus = "415"
	}
	c.endResponse(f.StreamID, appendStatus(appendResponseHeaders(nil, httpStatus, nil), err), f.EndsStream())
}

// endResponse sends trailers, and tells a client that is still sending to stop.
func (c *Connection) endResponse(streamID uint32, trailers []hpack.HeaderField, isRequestComplete bool) {
	c.output.AddHeaders(streamID, http2.FlagHeadersEndStream, trailers)
	c.countResponseBytes(0)
	if !isRequestComplete {
		c.output.AddReset(streamID, http2.ErrCodeNo)
	}
}

func appendResponseHeaders(fields []hpack.HeaderField, httpStatus string, compressor encoding.Compressor) []hpack.HeaderField {
	fields = append(fields, hpack.HeaderField{Name: ":status", Value: httpStatus}, hpack.HeaderField{Name: "content-type", Value: grpcwire.ContentType})
	if compressor != nil {
		fields = append(fields, hpack.HeaderField{Name: "grpc-encoding", Value: compressor.Name()})
	}
	return fields
}

// appendStatus appends the trailers for the result of a handler.
func appendStatus(fields []hpack.HeaderField, err error) []hpack.HeaderField {
	if err == nil {
		return append(fields, hpack.HeaderField{Name: "grpc-status", Value: "0"})
	}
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

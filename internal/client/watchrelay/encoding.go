package watchrelay

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
)

// The numbers of the fields that are read without decoding.
const (
	createRequestField = 1  // of WatchRequest
	leaseIDField       = 2  // of LeaseKeepAliveResponse
	eventsField        = 11 // of WatchResponse
	keyValueField      = 2  // of Event
	modRevisionField   = 3  // of KeyValue
	// minRevisionField extends WatchRequest. etcd ignores it.
	minRevisionField = 1000
	// earlyProgressField extends WatchRequest. etcd ignores it.
	earlyProgressField = 1001
	// streamCountField extends the WatchResponses without events that a Relay gets.
	streamCountField = 1000
)

var errUnexpectedResponse = status.Error(codes.Internal, "steadykv: a member answered a request that was not sent")

// errUnconfirmedRejection ends Driver.Run like the loss of the upstream, so that the next one creates the watch.
var errUnconfirmedRejection = status.Error(codes.Unavailable, "steadykv: a member could not check the permission of a watch")

// ReadMinRevision reports whether an encoded WatchRequest comes from a Relay, and returns a revision that
// its client has seen. A member below that revision catches up before it handles the request.
func ReadMinRevision(request []byte) (minRevision int64, isRelayed bool) {
	field := wire.FindField(request, minRevisionField)
	return int64(field.Varint), field.Number != 0
}

// AllowsEarlyProgress reports whether an encoded WatchRequest comes from a Relay that accepts
// progress for the whole stream below the start revision of one of its watches.
func AllowsEarlyProgress(request []byte) bool {
	return wire.FindField(request, earlyProgressField).Varint != 0
}

func appendVarintField(message []byte, number protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), uint64(value))
}

// AppendStreamCount tells a Relay, in an encoded WatchResponse, how many watch streams its member has.
func AppendStreamCount(response []byte, streamCount int) []byte {
	if _, events := splitEvents(response); len(events) > 0 {
		return response
	}
	return appendVarintField(slices.Clip(response), streamCountField, int64(streamCount))
}

// decodeMessage discards unknown fields, so that none is retained or passed on.
func decodeMessage(data []byte, message proto.Message) error {
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, message); err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}

// splitEvents cuts an encoded WatchResponse before its events, which members encode last.
func splitEvents(response []byte) (head, events []byte) {
	if first := wire.FindField(response, eventsField); first.Number != 0 {
		return response[:first.Offset], response[first.Offset:]
	}
	return response, nil
}

// requestQueue holds the encoded requests for the upstream.
type requestQueue struct{ requests [][]byte }

func (q *requestQueue) queueRequest(request proto.Message) {
	data, _ := proto.Marshal(request) // Only a string field can make it fail.
	q.requests = append(q.requests, data)
}

// TakeRequests implements Protocol.
func (q *requestQueue) TakeRequests() (requests [][]byte) {
	requests, q.requests = q.requests, nil
	return requests
}

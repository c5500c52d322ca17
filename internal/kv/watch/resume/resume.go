// Package resume describes watches that continue on another member. Both ends of a relay use it.
package resume

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/wire"
)

// These fields extend etcd's messages between a relay and a member.
const (
	// MarkField and IdleRevisionField extend WatchCreateRequest.
	MarkField         = 1000
	IdleRevisionField = 1001
	// IdleCreationField extends a "created" response to a request with IdleRevisionField and without a start
	// revision. It means that the revision of that response has no change that matches the watch.
	IdleCreationField = 1001
)

// IsMarked reports whether a relay sent request to continue a watch that its client has already created.
func IsMarked(request *pb.WatchCreateRequest) bool {
	return wire.FindField(request.ProtoReflect().GetUnknown(), MarkField).Varint != 0
}

// The values of MarkField.
const (
	markEarly = 1
	markExact = 2
)

// Mark makes IsMarked and StartsEarly true for request, unless it is marked already.
func Mark(request *pb.WatchCreateRequest) { addMark(request, markEarly) }

// MarkExact is Mark for a request whose start revision the client has not seen.
func MarkExact(request *pb.WatchCreateRequest) { addMark(request, markExact) }

func addMark(request *pb.WatchCreateRequest, value int64) {
	if !IsMarked(request) {
		appendField(request, MarkField, value)
	}
}

// StartsEarly reports whether the client of a relay may have seen the start revision of request.
func StartsEarly(request *pb.WatchCreateRequest) bool {
	return wire.FindField(request.ProtoReflect().GetUnknown(), MarkField).Varint == markEarly
}

// SetIdleRevision states that request is for clientv3, and that no change matches the watch from idleRevision up to
// its start revision. idleRevision is 0 for a new watch.
func SetIdleRevision(request *pb.WatchCreateRequest, idleRevision int64) {
	appendField(request, IdleRevisionField, idleRevision)
}

// GetIdleRevision returns the argument of SetIdleRevision.
func GetIdleRevision(request *pb.WatchCreateRequest) (idleRevision int64, isSet bool) {
	field := wire.FindField(request.ProtoReflect().GetUnknown(), IdleRevisionField)
	return int64(field.Varint), field.Number != 0
}

// SetIdleCreation adds IdleCreationField to response.
func SetIdleCreation(response *pb.WatchResponse) { appendField(response, IdleCreationField, 1) }

func appendField(message proto.Message, number protowire.Number, value int64) {
	fields := protowire.AppendTag(message.ProtoReflect().GetUnknown(), number, protowire.VarintType)
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(fields, uint64(value)))
}

// Watch is one watch of a Handover.
type Watch struct {
	// Request has the client's ID, and starts at the first undelivered revision.
	Request *pb.WatchCreateRequest
	// IdleRevision is the lowest revision at which clientv3 can resume the watch, or 0 for another client.
	IdleRevision int64
	// HasEarlierEvent means that clientv3 would resume the watch at an event from before its creation.
	HasEarlierEvent bool
}

// Handover describes the watches that a client has created before a relay takes its stream.
type Handover struct {
	Watches []Watch
	// NextID is the lowest ID that a new watch may be assigned.
	NextID int64
	// Revision is the highest revision of the events that were delivered.
	Revision int64
	// ProgressCount progress requests are unanswered. The last one arrived at MinProgressRevision.
	ProgressCount       int
	MinProgressRevision int64
	// IsProgressSplit is set once clientv3 has received a cancellation.
	IsProgressSplit bool
}

// Package resume describes watches that continue on another member. Both ends of a relay use it.
package resume

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/wire"
)

// MarkField extends WatchCreateRequest. etcd ignores it.
const MarkField = 1000

// IsMarked reports whether a relay sent request to continue a watch that its client has already created.
func IsMarked(request *pb.WatchCreateRequest) bool {
	return wire.FindField(request.ProtoReflect().GetUnknown(), MarkField).Varint != 0
}

// Mark makes IsMarked true for request.
func Mark(request *pb.WatchCreateRequest) {
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, MarkField, protowire.VarintType), 1))
}

// Handover describes the watches that a client has created before a relay takes its stream.
type Handover struct {
	// Watches have the client's IDs, and start at their first undelivered revisions.
	Watches []*pb.WatchCreateRequest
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

package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
)

// segmentField of a SnapshotRequest asks for a segment. It holds:
//
//	full byte | cluster ID 8 bytes | start point
//
// Any member can continue after any other.
const segmentField = 1001

// holderField is a varint with SegmentRequest.HolderID. Release 0.5.0 ignores it.
const holderField = 1002

// ChangeHoldDuration is how long a member keeps the changes after a segment, so that a compaction at the current
// revision does not take them from the next one. A member that exceeds its quota frees them at once, unless NOSPACE has stopped its growth.
const ChangeHoldDuration = 15 * time.Second

// CodeDiscontinuity is the gRPC code with which a member says that it cannot continue from SegmentRequest.Start.
const CodeDiscontinuity = codes.OutOfRange

// ErrSegmentsUnsupported is the error of a cluster that has no incremental backups.
var ErrSegmentsUnsupported = status.Error(codes.Unimplemented,
	"continuous backup needs steadykv in cluster version 4; upgrade all members, and raise --max-cluster-version")

// ErrCompactedChangeUnreadable is wrapped by the error of an increment whose only copy of a change is on a disk that may recover.
var ErrCompactedChangeUnreadable = errors.New("the disk does not supply a compacted change")

// SegmentRequest selects a segment that ends at the current state.
type SegmentRequest struct {
	IsFull bool
	// ClusterID and Start are the end of an earlier segment. If Start is zero, the increment is empty.
	ClusterID uint64
	Start     Point
	// HolderID, unless 0, identifies the backup's location. The member then keeps the changes after Start for it, while it has room.
	HolderID uint64
}

// IsSegmentRequested reports whether request is for WriteSegmentStream.
func IsSegmentRequested(request *pb.SnapshotRequest) bool {
	return wire.FindField(request.ProtoReflect().GetUnknown(), segmentField).Number == segmentField
}

// IsIncrementRequested reports whether an encoded SnapshotRequest is one of those that a continuous backup sends every few seconds.
func IsIncrementRequested(request []byte) bool {
	return bytes.HasPrefix(wire.FindField(request, segmentField).Bytes, wire.AppendBool(nil, false))
}

func appendSegmentField(destination []byte, request SegmentRequest) []byte {
	encoded := appendPoint(protowire.AppendFixed64(wire.AppendBool(nil, request.IsFull), request.ClusterID), request.Start)
	destination = protowire.AppendBytes(protowire.AppendTag(destination, segmentField, protowire.BytesType), encoded)
	return appendVarintField(destination, holderField, int64(request.HolderID))
}

// OpenSegmentDownload returns the input of OpenSegmentStream. The call lasts until ctx ends.
func OpenSegmentDownload(ctx context.Context, connection grpc.ClientConnInterface, request SegmentRequest) (io.Reader, error) {
	source, err := requestSegment(ctx, connection, request)
	if errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		// clientv3 logs in before each stream, and gets no token if auth is enabled just after that.
		return requestSegment(ctx, connection, request)
	}
	return source, err
}

func requestSegment(ctx context.Context, connection grpc.ClientConnInterface, request SegmentRequest) (io.Reader, error) {
	source, err := openDownload(ctx, connection, appendSegmentField(nil, request))
	if err != nil {
		return nil, err
	}
	first, err := source.stream.Recv()
	if err != nil {
		return nil, fmt.Errorf("request a backup: %w", err)
	}
	// Other servers ignore the field, and send a whole backup.
	if !bytes.HasPrefix(first.Blob, []byte(streamMagic)) {
		return nil, ErrSegmentsUnsupported
	}
	source.unread = first.Blob
	return source, nil
}

// WriteSegmentStream writes the segment of machine that call asks for. It calls pace between the steps that write nothing.
func WriteSegmentStream(destination io.Writer, machine *state.Machine, clusterID uint64, call *pb.SnapshotRequest, pace func() error) error {
	fields := call.ProtoReflect().GetUnknown()
	reader := wire.NewReader(wire.FindField(fields, segmentField).Bytes)
	request := SegmentRequest{IsFull: reader.Bool(), ClusterID: reader.Uint64(), Start: readPoint(reader), HolderID: wire.FindField(fields, holderField).Varint}
	if err := reader.Finish(); err != nil {
		return status.Errorf(codes.InvalidArgument, "decode the request for a segment: %v", err)
	}
	if machine.ClusterVersion() < version.Cluster4 {
		return ErrSegmentsUnsupported
	}
	capture, view, changes, hasChanges := machine.OpenViewSince(request.Start.Index)
	defer view.Close()
	capture.Auth = capture.Auth.WithoutTokenKey()
	capture.DropRequestSessions()
	header := SegmentHeader{ClusterID: clusterID, CompactRevision: capture.CompactRevision, End: Point{
		Index: capture.Position.Index, Revision: capture.Revision, GapEnd: capture.RevisionGaps.GetLatestEnd(),
		KeyHash: view.Hash(), MetadataHash: capture.ComputeBackupHash(),
	}}
	if next, err := view.OpenChanges(capture.Revision); err == nil {
		time.AfterFunc(ChangeHoldDuration, next.Close)
	}
	switch {
	case request.IsFull:
		header.Capture = capture
		return writeFull(destination, header, view, pace)
	case request.Start == Point{}:
		header.Start = header.End
	case request.ClusterID != clusterID:
		return status.Errorf(CodeDiscontinuity, "the cluster ID has changed from %x to %x", request.ClusterID, clusterID)
	case hasChanges:
		header.Start, header.Changes = request.Start, changes
	default:
		header.Start, header.Capture = request.Start, capture
	}
	return writeIncrement(destination, header, view, request.HolderID)
}

func writeFull(destination io.Writer, header SegmentHeader, view *mvcc.View, pace func() error) error {
	historyStart, _, err := view.FindReadableHistoryStart()
	if err != nil {
		return err
	}
	header.CompactRevision = header.Capture.RevisionGaps.RoundUp(historyStart)
	order, err := view.OrderByRevision(header.CompactRevision, pace)
	if err != nil {
		return err
	}
	return writeStream(destination, header, order.ScanStored)
}

func writeStream(destination io.Writer, header SegmentHeader, scan VersionScanner) error {
	return writeEnvelope(destination, streamMagic, func(body io.Writer) error { return writeRecords(body, appendSegmentHeader(nil, header), scan) })
}

// writeIncrement first proves that header.Start is a state that precedes header.End in the history of view.
func writeIncrement(destination io.Writer, header SegmentHeader, view *mvcc.View, holderID uint64) error {
	start, end := header.Start, header.End
	switch {
	case start.GapEnd != end.GapEnd:
		return status.Errorf(CodeDiscontinuity, "the cluster may have lost writes, and has skipped to revision %d", end.GapEnd)
	case start.Index > end.Index || start.Revision > end.Revision || start.Index == end.Index && start != end:
		return status.Errorf(CodeDiscontinuity, "the cluster was rolled back from revision %d at log index %d to revision %d at index %d", start.Revision, start.Index, end.Revision, end.Index)
	}
	changes, err := view.OpenChanges(start.Revision)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return status.Errorf(CodeDiscontinuity, "the changes after revision %d are compacted", start.Revision)
	} else if err != nil {
		return err
	}
	defer changes.Close()
	view.Close() // It holds more history than changes does.
	if changes.StartHash != start.KeyHash {
		return status.Errorf(CodeDiscontinuity, "the cluster has another history, whose keys at revision %d differ from those of the backup", start.Revision)
	}
	if holderID != 0 {
		changes.HoldChanges(holderID)
	}
	err = writeStream(destination, header, func(visit func(mvcc.Version) error) error { return changes.ScanChanges(header.CompactRevision, visit) })
	value, _ := errors.AsType[*mvcc.ValueError](err)
	if value == nil || value.SupersededAt == 0 || value.SupersededAt >= header.CompactRevision {
		return err
	}
	// The peers free a compacted value, so a retry cannot repair it. The code is not CodeDiscontinuity, because no peer can continue a partial stream.
	if errors.Is(value, mvcc.ErrCorrupted) {
		changes.ReleaseHold(holderID)
		return status.Errorf(codes.DataLoss, "the compacted value of key %q at revision %d is damaged, and no reachable member supplies it", value.Key, value.Revision)
	}
	return fmt.Errorf("%w: %w", ErrCompactedChangeUnreadable, err)
}

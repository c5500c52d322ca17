package api

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/admission"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage/backup"
)

const (
	snapshotChunkBytes = 256 << 10
	// snapshotMemoryBytes is the memory of one backup: its compressor or encoders, their values, and its chunks.
	snapshotMemoryBytes = 20 << 20
	// snapshotStallTimeout ends a backup whose client stopped reading, because
	// the member frees no compacted history while a backup runs.
	snapshotStallTimeout = time.Minute
)

// Snapshot streams a backup that includes every write acknowledged before the call.
func (s maintenanceService) Snapshot(request *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	if err := s.reader.WaitLinearizable(stream.Context()); err != nil {
		return err
	}
	// Without a peer that has the history, a backup with less of it is better than none.
	if s.reader.IsBackfilling() {
		return errNeedsPeer
	}
	memory := getCallMemory(stream.Context())
	memory.response.Release() // of an attempt to forward the call
	machine, memoryBytes := s.reader.Machine(), int64(snapshotMemoryBytes)
	// Etcd's format and a full segment are in revision order.
	if !backup.IsCompactRequested(request) || backup.IsSegmentRequested(request) && !backup.IsIncrementRequested(request.ProtoReflect().GetUnknown()) {
		memoryBytes += machine.Store().Stats().Keys * mvcc.OrderBytesPerKey
	}
	reserved, err := s.clients.Responses.ReserveForStream(stream.Context(), memory.account, memoryBytes)
	if err != nil {
		return err
	}
	sender := &snapshotSender{stream: stream, account: memory.account, stallTimer: time.NewTimer(snapshotStallTimeout), header: s.newCurrentHeader()}
	done := make(chan error, 1)
	// Only the return of the handler interrupts a blocked Send.
	go func() {
		defer reserved.Release()
		defer sender.processor.Release()
		done <- sender.sendBackup(machine, request)
	}()
	select {
	case err := <-done:
		// The peer that forwarded the call can supply a full backup, so the writer must not wait for this disk.
		if errors.Is(err, backup.ErrCompactedChangeUnreadable) && memory.call.isForwarded() {
			return status.Errorf(codes.DataLoss, "steadykv: %v", err)
		}
		return convertStreamError(err, sender.hasSent)
	case <-sender.stallTimer.C:
		return status.Errorf(codes.Aborted, "the backup made no progress for %v", snapshotStallTimeout)
	}
}

type snapshotSender struct {
	stream     pb.Maintenance_SnapshotServer
	account    *admission.Account
	processor  admission.Processor
	stallTimer *time.Timer
	header     *pb.ResponseHeader
	hasSent    bool
	// isLastWrite means that no step follows, so a client that cancels the call after the last chunk does not fail it.
	isLastWrite bool
}

func (s *snapshotSender) sendBackup(machine *state.Machine, request *pb.SnapshotRequest) (err error) {
	buffer := bufio.NewWriterSize(s, snapshotChunkBytes)
	switch {
	case backup.IsSegmentRequested(request):
		err = backup.WriteSegmentStream(buffer, machine, s.header.ClusterId, request, s.beginStep)
	case backup.IsCompactRequested(request):
		err = backup.WriteCompact(buffer, machine)
	default:
		err = backup.WriteEtcd(buffer, machine, backup.Progress{Pace: s.beginStep})
	}
	if errors.Is(err, mvcc.ErrCorrupted) && !backup.IsIncrementRequested(request.ProtoReflect().GetUnknown()) {
		// The client gets err in any case, and its next attempt discovers what this scan misses.
		_ = backup.DiscoverCorruptedValues(machine, s.beginStep)
	}
	// A backup that lacks keys is whole, and ends with this code.
	if err != nil && status.Code(err) != codes.DataLoss {
		return err
	}
	s.isLastWrite = true
	return cmp.Or(buffer.Flush(), err)
}

// beginStep records progress, and waits for a processor.
func (s *snapshotSender) beginStep() error {
	if s.stream.Context().Err() != nil {
		return context.Cause(s.stream.Context())
	}
	s.stallTimer.Reset(snapshotStallTimeout)
	return s.processor.Acquire(s.stream.Context(), s.account)
}

// Write sends data in chunks. RemainingBytes stays 0, because the compact format's size is not known in advance.
func (s *snapshotSender) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, snapshotChunkBytes) {
		s.hasSent = true
		s.processor.Release()
		if err := s.stream.Send(&pb.SnapshotResponse{Header: s.header, Blob: chunk, Version: version.EtcdCluster}); err != nil {
			return 0, err
		}
		if s.isLastWrite {
			continue
		}
		if err := s.beginStep(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// isIncrementRejected reports whether err means that this member cannot continue the continuous backup of its client.
func (c *call) isIncrementRejected(err error) bool {
	return c.method.fullName == pb.Maintenance_Snapshot_FullMethodName && status.Code(err) == backup.CodeDiscontinuity && !c.isForwarded()
}

// forwardIncrement tries each reachable peer, and returns rejection if none sends the increment. Only the members that a
// writer has used keep its compacted changes, and it cannot select one behind a proxy or a load balancer.
func (c *call) forwardIncrement(rejection error) error {
	for _, id := range c.server.member.ListGossipPeers() {
		peer, err := c.server.forwarder.getConnection(peerKey{id: id})
		if err == nil {
			err = c.forwardEncoded(id, peer)
		}
		if c.sentBytes.Load() > 0 || c.ctx.Err() != nil {
			return err
		}
	}
	return rejection
}

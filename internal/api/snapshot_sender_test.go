package api

import (
	"context"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

// cancelingStream is a client that cancels its call at the first chunk.
type cancelingStream struct {
	pb.Maintenance_SnapshotServer
	ctx    context.Context
	cancel context.CancelFunc
}

func (s cancelingStream) Context() context.Context { return s.ctx }

func (s cancelingStream) Send(*pb.SnapshotResponse) error {
	s.cancel()
	return nil
}

// Bug 2530. A continuous backup cancels an increment whose header shows no change.
func TestCancellationAfterTheLastChunkFailsNoBackup(t *testing.T) {
	machine := state.NewMachine(state.Config{})
	defer machine.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sender, request := &snapshotSender{stream: cancelingStream{ctx: ctx, cancel: cancel}}, &pb.SnapshotRequest{}
	const compactField = 1000
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, compactField, protowire.VarintType), 1))
	require.NoError(t, sender.sendBackup(machine, request))
}

package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

const testClusterID = 7

func newVersion4Machine(t testing.TB) *state.Machine {
	return newMachineWithVersion(t, version.Cluster4)
}

func newMachineWithVersion(t testing.TB, clusterVersion version.Cluster) *state.Machine {
	machine := state.NewMachine(state.Config{Store: mvcc.Config{BatchKeys: 3, StepBytes: 10}})
	t.Cleanup(machine.Close)
	capture := machine.Capture()
	capture.Position = raft.Position{Index: 1, Term: 1, Configuration: &raft.Configuration{Version: clusterVersion, Members: []raft.Member{{ID: 1}}}}
	machine.Install(capture)
	return machine
}

func putValue(t testing.TB, machine *state.Machine, value string) {
	applyCommands(t, machine, state.NewPutCommand(&pb.PutRequest{Key: []byte("key"), Value: []byte(value)}))
}

func encodeStream(machine *state.Machine, fields []byte) ([]byte, error) {
	var buffer bytes.Buffer
	call := &pb.SnapshotRequest{}
	call.ProtoReflect().SetUnknown(fields)
	err := WriteSegmentStream(&buffer, machine, testClusterID, call, func() error { return nil })
	return buffer.Bytes(), err
}

func convertStream(encoded []byte) ([]byte, error) {
	var buffer bytes.Buffer
	stream, err := OpenSegmentStream(bytes.NewReader(encoded))
	if err == nil {
		err = stream.WriteSegment(&buffer)
	}
	return buffer.Bytes(), err
}

func encodeSegment(machine *state.Machine, fields []byte) ([]byte, error) {
	encoded, err := encodeStream(machine, fields)
	if err != nil {
		return nil, err
	}
	return convertStream(encoded)
}

func ignoreVersion(mvcc.Version) error { return nil }

func requestIncrement(machine *state.Machine, start Point) (SegmentHeader, error) {
	encoded, err := encodeSegment(machine, appendSegmentField(nil, SegmentRequest{ClusterID: testClusterID, Start: start}))
	if err != nil {
		return SegmentHeader{}, err
	}
	return ReadSegment(bytes.NewReader(encoded), ignoreVersion)
}

// A snapshot of running machines rolls a cluster back without a revision gap.
func TestIncrementIsRejectedAfterUnnoticedRollback(t *testing.T) {
	lost, rolledBack := newVersion4Machine(t), newVersion4Machine(t)
	putValue(t, lost, "lost")
	header, err := requestIncrement(lost, Point{})
	require.NoError(t, err)
	for range 3 {
		if _, err := requestIncrement(rolledBack, header.End); status.Code(err) != CodeDiscontinuity {
			t.Errorf("at revision %d of another history, the error is %v, expected a discontinuity", rolledBack.Store().Revision(), err)
		}
		putValue(t, rolledBack, "other")
		putValue(t, lost, "later")
		_, err := requestIncrement(lost, header.End)
		require.NoError(t, err)
	}
}

func TestIncrementHasWholeMetadataAfterTooManyChanges(t *testing.T) {
	machine := newVersion4Machine(t)
	start, err := requestIncrement(machine, Point{})
	require.NoError(t, err)
	for count := range 70 {
		applyCommands(t, machine, state.NewAuthCommand(auth.Change{Kind: auth.AddRole, Role: string(rune('A' + count))}))
		header, err := requestIncrement(machine, start.End)
		require.NoError(t, err)
		if isLogged := count < 64; isLogged != (len(header.Changes) == count+1) || isLogged != (header.Capture == nil) {
			t.Fatalf("after %d changes, the increment has %d, and the capture %v", count+1, len(header.Changes), header.Capture)
		}
	}
}

// FuzzReadSegment mutates the records inside the zstd frame.
func FuzzReadSegment(f *testing.F) {
	machine := newVersion4Machine(f)
	start, err := requestIncrement(machine, Point{})
	require.NoError(f, err)
	putValue(f, machine, "value")
	applyCommands(f, machine, state.NewLeaseGrantCommand(1, 60), state.NewLeaseRevokeCommand(1),
		state.NewAuthCommand(auth.Change{Kind: auth.AddUser, User: auth.Root}), state.NewAuthCommand(auth.Change{Kind: auth.GrantRole, User: auth.Root, Role: auth.Root}),
		state.NewAuthCommand(auth.Change{Kind: auth.Enable}), state.NewTokenKeyCommand(testTokenKey))
	applyCommands(f, machine, state.NewAuthCommand(auth.Change{Kind: auth.AddRole, Role: "role"}).WithGuard(state.Guard{User: auth.Root, AuthRevision: machine.Auth().Revision()}))
	var fileHeader []byte
	for _, request := range []SegmentRequest{{IsFull: true}, {ClusterID: testClusterID, Start: start.End}} {
		valid, err := encodeSegment(machine, appendSegmentField(nil, request))
		require.NoError(f, err)
		decoder, err := zstd.NewReader(bytes.NewReader(valid[headerBytes:]))
		require.NoError(f, err)
		records, _ := io.ReadAll(decoder) // the padding is not a frame
		decoder.Close()
		if bytes.Contains(records, testTokenKey) || !bytes.Contains(records, []byte(auth.Root)) {
			f.Fatal("expected the segment to have the users and not the token key")
		}
		f.Add(records)
		fileHeader = valid[:headerBytes]
	}
	deltas := SegmentHeader{Changes: []state.MetadataChange{
		{AuthDelta: machine.Auth().GetDelta(auth.Change{Kind: auth.AddRole, Role: "role"})}, {AuthDelta: machine.Auth().GetDelta(auth.Change{Kind: auth.AddUser, User: auth.Root})},
		{Limit: &limit.Change{Limit: limit.Limit{Priority: limit.PriorityCritical}}},
	}}
	f.Add(append(wire.AppendBytes(nil, appendSegmentHeader(nil, deltas)), 0))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, records []byte) {
		header, err := ReadSegment(bytes.NewReader(appendTrailer(encoder.EncodeAll(records, bytes.Clone(fileHeader)))), ignoreVersion)
		if err != nil {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("the error is %v, expected ErrCorrupt", err)
			}
			return
		}
		metadata := machine.Capture().Metadata
		for _, change := range header.Changes {
			metadata.ApplyChange(change)
		}
		metadata.ComputeBackupHash()
	})
}

func FuzzSegmentRequest(f *testing.F) {
	machine := newVersion4Machine(f)
	start, err := requestIncrement(machine, Point{})
	require.NoError(f, err)
	putValue(f, machine, "value")
	f.Add(appendSegmentField(nil, SegmentRequest{ClusterID: testClusterID, Start: start.End}))
	f.Fuzz(func(t *testing.T, fields []byte) {
		if encoded, err := encodeSegment(machine, fields); err == nil {
			_, err := ReadSegment(bytes.NewReader(encoded), ignoreVersion)
			require.NoError(t, err)
		}
	})
}

func encodeFullStream(t testing.TB) []byte {
	machine := newVersion4Machine(t)
	for _, value := range []string{"", "short", strings.Repeat("compressible", 20)} {
		putValue(t, machine, value)
	}
	encoded, err := encodeStream(machine, appendSegmentField(nil, SegmentRequest{IsFull: true}))
	require.NoError(t, err)
	return encoded
}

func TestCorruptedStreamYieldsNoSegment(t *testing.T) {
	valid := encodeFullStream(t)
	for offset := range valid {
		flipped := bytes.Clone(valid)
		flipped[offset] ^= 1
		for _, corrupted := range [][]byte{flipped, valid[:offset]} {
			segment, err := convertStream(corrupted)
			if _, readErr := ReadSegment(bytes.NewReader(segment), ignoreVersion); err == nil || readErr == nil {
				t.Fatalf("damage at offset %d of %d bytes gives the errors %v and %v, expected two", offset, len(corrupted), err, readErr)
			}
		}
	}
}

func FuzzSegmentStream(f *testing.F) {
	valid := encodeFullStream(f)
	f.Add(valid[:len(valid)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		if segment, err := convertStream(appendTrailer(bytes.Clone(body))); err == nil {
			_, err := ReadSegment(bytes.NewReader(segment), ignoreVersion)
			require.NoError(t, err)
		}
	})
}

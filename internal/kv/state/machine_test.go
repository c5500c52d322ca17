package state

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/lease"
)

const (
	testIncarnation = 7
	testTerm        = 3
)

// testMachine applies batches as their proposer.
type testMachine struct {
	*Machine
	t testing.TB
}

func newTestMachine(t testing.TB) testMachine {
	machine := NewMachine(Config{})
	t.Cleanup(machine.Close)
	return testMachine{machine, t}
}

func (m testMachine) applyEntry(entryType raft.EntryType, data []byte) Outcome {
	m.t.Helper()
	outcome, err := m.Apply(&raft.Entry{Index: m.Applied().Index + 1, Term: testTerm, Type: entryType, Data: data}, testIncarnation)
	if err != nil {
		m.t.Fatal(err)
	}
	return outcome
}

func (m testMachine) applyFrom(member uint64, commands ...Command) Outcome {
	m.t.Helper()
	sequence := m.Applied().Index + 1
	return m.applyEntry(raft.EntryCommand, AppendBatch(nil, BatchHeader{Member: member, Incarnation: testIncarnation, Sequence: sequence, Floor: sequence}, commands))
}

// expectError applies commands and checks that each has the expected error.
func (m testMachine) expectError(expected error, commands ...Command) Outcome {
	m.t.Helper()
	outcome := m.applyFrom(1, commands...)
	for index := range commands {
		if err := outcome.Results[index].Err; !errors.Is(err, expected) {
			m.t.Fatalf("command %d: error %v, expected %v", index, err, expected)
		}
	}
	return outcome
}

func newPut(key string, leaseID int64) Command {
	return NewPutCommand(&pb.PutRequest{Key: []byte(key), Value: []byte("value"), Lease: leaseID})
}

func newDelete(key string) Command {
	return NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: []byte(key)})
}

func listAuthSetupCommands() []Command {
	return []Command{
		NewAuthCommand(auth.Change{Kind: auth.AddUser, User: auth.Root}),
		NewAuthCommand(auth.Change{Kind: auth.GrantRole, User: auth.Root, Role: auth.Root}),
		NewAuthCommand(auth.Change{Kind: auth.AddUser, User: "agent"}),
		NewAuthCommand(auth.Change{Kind: auth.AddRole, Role: "agent"}),
		NewAuthCommand(auth.Change{Kind: auth.GrantRole, User: "agent", Role: "agent"}),
		NewAuthCommand(auth.Change{Kind: auth.GrantPermission, Role: "agent", Permission: auth.Permission{
			Type: authpb.Permission_READWRITE, Range: keyrange.Range{Key: []byte("a"), End: []byte("b")},
		}}),
		NewAuthCommand(auth.Change{Kind: auth.Enable}),
	}
}

func TestRevokeDeletesKeysInOneRevision(t *testing.T) {
	m := newTestMachine(t)
	m.expectError(nil, NewLeaseGrantCommand(5, 10), newPut("b", 5), newPut("a", 5), newPut("c", 0))
	m.expectError(rpctypes.ErrGRPCLeaseExist, NewLeaseGrantCommand(5, 20))
	m.expectError(rpctypes.ErrGRPCLeaseTTLTooLarge, NewLeaseGrantCommand(6, lease.MaxTTL+1))
	outcome := m.expectError(nil, NewLeaseRevokeCommand(5))
	if revision, keyCount := outcome.Results[0].Revision, m.Store().Stats().Keys; revision != 5 || keyCount != 1 || !outcome.LeaseChanges[0].IsRevoked {
		t.Fatalf("revision %d, %d keys, changes %+v; expected revision 5, 1 key and a revocation", revision, keyCount, outcome.LeaseChanges)
	}
	m.expectError(rpctypes.ErrGRPCLeaseNotFound, NewLeaseRevokeCommand(5), newPut("a", 5))
}

func TestExpiryRequiresItsTermAndGrantIndex(t *testing.T) {
	m := newTestMachine(t)
	m.expectError(nil, NewLeaseGrantCommand(1, 10), NewLeaseGrantCommand(2, 10))
	decided := m.Leases().List()
	m.expectError(nil, NewLeaseRevokeCommand(2), NewLeaseGrantCommand(2, 10))
	if outcome := m.expectError(nil, NewLeaseExpiryCommand(testTerm-1, decided)); outcome.ExpiredLeaseCount != 0 {
		t.Fatalf("an expiry of an earlier term revoked %+v", outcome.LeaseChanges)
	}
	if outcome := m.expectError(nil, NewLeaseExpiryCommand(testTerm, decided)); outcome.ExpiredLeaseCount != 1 || !m.Leases().Has(2) {
		t.Fatalf("the expiry revoked %+v, expected only lease 1", outcome.LeaseChanges)
	}
}

func TestAlarmsRejectWritesUntilCleared(t *testing.T) {
	m := newTestMachine(t)
	first, second := Alarm{1, pb.AlarmType_NOSPACE}, Alarm{2, pb.AlarmType_NOSPACE}
	m.expectError(nil, newPut("a", 0), NewLeaseGrantCommand(1, 10), NewAlarmCommand(second, true), NewAlarmCommand(first, true), NewAlarmCommand(first, true))
	m.expectError(nil, newDelete("a"), NewCompactCommand(3), NewLeaseRevokeCommand(1), NewAlarmCommand(first, false))
	m.expectError(rpctypes.ErrGRPCNoSpace, newPut("a", 0), NewLeaseGrantCommand(2, 10))
	results := m.expectError(nil, NewAlarmCommand(first, false), NewAlarmCommand(second, false), newPut("a", 0)).Results
	if len(results[0].Alarms) != 0 || len(results[1].Alarms) != 1 || len(m.Alarms()) != 0 {
		t.Fatalf("results %+v and alarms %+v; expected only the second command to clear an alarm", results, m.Alarms())
	}
	m.expectError(nil, NewAlarmCommand(Alarm{1, pb.AlarmType_CORRUPT}, true))
	m.expectError(rpctypes.ErrGRPCCorrupt, newPut("a", 0), newDelete("a"), NewCompactCommand(4), NewLeaseGrantCommand(2, 10), NewLeaseRevokeCommand(1))
	m.expectError(nil, NewAlarmCommand(Alarm{1, pb.AlarmType_CORRUPT}, false), newPut("a", 0))
}

func TestGuardRejectsCommandsCheckedAgainstOlderState(t *testing.T) {
	m := newTestMachine(t)
	m.expectError(nil, listAuthSetupCommands()...)
	root, agent := Guard{User: auth.Root, AuthRevision: m.Auth().Revision()}, Guard{User: "agent", AuthRevision: m.Auth().Revision(), LeaseIDs: []int64{1}}
	m.expectError(rpctypes.ErrGRPCAuthOldRevision, newPut("a", 0), NewLeaseGrantCommand(1, 10), NewLeaseRevokeCommand(1), NewAuthCommand(auth.Change{Kind: auth.Disable}))
	m.expectError(nil, NewLeaseGrantCommand(1, 10).WithGuard(agent), newPut("a", 1).WithGuard(agent), newPut("secret", 1).WithGuard(root))
	m.expectError(rpctypes.ErrGRPCPermissionDenied, NewLeaseRevokeCommand(1).WithGuard(agent))
	m.expectError(nil, NewAuthCommand(auth.Change{Kind: auth.RevokeRole, User: "agent", Role: "agent"}).WithGuard(root))
	m.expectError(rpctypes.ErrGRPCAuthOldRevision, newPut("a", 0).WithGuard(agent))
	m.expectError(nil, NewAuthCommand(auth.Change{Kind: auth.Disable}).WithGuard(root), newPut("a", 0).WithGuard(agent))
}

func TestHashReportsIdentifyTheDivergedMember(t *testing.T) {
	var machines []testMachine
	var reports []Command
	for _, key := range []string{"a", "diverged", "a"} {
		m := newTestMachine(t)
		m.applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, raft.NewConfiguration([]raft.Member{{ID: 1}, {ID: 2}, {ID: 3}})))
		record := m.expectError(nil, newPut(key, 0), NewHashCheckCommand(), newPut("later", 0)).Hash
		machines, reports = append(machines, m), append(reports, NewHashReportCommand(*record))
	}
	for index, m := range machines {
		mismatchCount, isOutvoted := 0, false
		for reporter, report := range reports {
			if mismatch := m.applyFrom(uint64(reporter+1), report).Mismatch; mismatch != nil {
				mismatchCount, isOutvoted = mismatchCount+1, mismatch.IsLocalOutvoted
			}
		}
		if isDiverged := index == 1; isOutvoted != isDiverged || mismatchCount == 0 {
			t.Errorf("member %d: %d mismatches, IsLocalOutvoted=%t, expected %t", index+1, mismatchCount, isOutvoted, isDiverged)
		}
	}
}

func newPopulatedMachine(t testing.TB, leaseCount int64) testMachine {
	m := newTestMachine(t)
	var grants []Command
	for id := range leaseCount {
		grants = append(grants, NewLeaseGrantCommand(id+1, 10))
	}
	m.expectError(nil, grants...)
	m.expectError(nil, append(listAuthSetupCommands(), NewAlarmCommand(Alarm{1, pb.AlarmType_NOSPACE}, true))...)
	return m
}

func loadCheckpoint(t testing.TB, writer *CheckpointWriter) testMachine {
	loaded := newTestMachine(t)
	loader := loaded.NewCheckpointLoader()
	for isWritten := false; !isWritten; {
		var chunk []byte
		chunk, isWritten = writer.AppendChunk(nil)
		if isLoaded, err := loader.LoadChunk(chunk); err != nil || isLoaded != isWritten {
			t.Fatalf("LoadChunk = %t, %v; expected %t", isLoaded, err, isWritten)
		}
	}
	return loaded
}

func (m testMachine) reloadCheckpoint() testMachine {
	writer := m.NewCheckpointWriter(nil)
	defer writer.Close()
	return loadCheckpoint(m.t, writer)
}

func TestCheckpointHoldsTheMetadataOfItsPosition(t *testing.T) {
	m := newPopulatedMachine(t, maxMetadataChunkBytes/5)
	expected, expectedHash := AppendCapture(nil, m.Capture()), m.Hash()
	writer := m.NewCheckpointWriter(nil)
	defer writer.Close()
	m.expectError(nil, NewAuthCommand(auth.Change{Kind: auth.Disable}).WithGuard(Guard{User: auth.Root, AuthRevision: m.Auth().Revision()}), NewLeaseRevokeCommand(1))

	loaded := loadCheckpoint(t, writer)
	if !bytes.Equal(AppendCapture(nil, loaded.Capture()), expected) || loaded.Hash() != expectedHash {
		t.Fatalf("the loaded state has hash %+v, expected %+v and equal metadata", loaded.Hash(), expectedHash)
	}
}

func TestApplyRejectsGapsAndUnknownCommands(t *testing.T) {
	for _, entry := range []*raft.Entry{
		{Index: 2, Type: raft.EntryNoop},
		{Index: 1, Type: raft.EntryCommand, Data: AppendBatch(nil, BatchHeader{Incarnation: 1, Sequence: 1}, []Command{{0xff}})},
	} {
		if _, err := newTestMachine(t).Apply(entry, 0); err == nil {
			t.Errorf("Apply(%+v) succeeded", entry)
		}
	}
}

func FuzzApplyCommand(f *testing.F) {
	for _, command := range append(listAuthSetupCommands(),
		newPut("a", 1).WithGuard(Guard{User: "agent", LeaseIDs: []int64{1}}), NewCompactCommand(1), NewLeaseGrantCommand(2, 1), NewLeaseRevokeCommand(1),
		NewLeaseExpiryCommand(0, []lease.Lease{{ID: 1, TTL: 1}}), NewAlarmCommand(Alarm{1, 1}, true), NewHashCheckCommand(), NewHashReportCommand(HashRecord{}),
		NewLeaseCheckpointCommand(lease.CheckpointOrder{Sequence: 1}, nil, []lease.Change{{Lease: lease.Lease{ID: 1, TTL: 1, GrantIndex: 1}}}),
	) {
		f.Add([]byte(command))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		m := newTestMachine(t)
		data := AppendBatch(nil, BatchHeader{Incarnation: 1, Sequence: 1}, []Command{NewLeaseGrantCommand(1, 1), command})
		if _, err := m.Apply(&raft.Entry{Index: 1, Type: raft.EntryCommand, Data: data}, 1); err != nil {
			return
		}
		if _, err := DecodeCapture(AppendCapture(nil, m.Capture())); err != nil {
			t.Fatalf("the state after command %x cannot be decoded: %v", command, err)
		}
	})
}

func FuzzDecodeCapture(f *testing.F) {
	m := newPopulatedMachine(f, 3)
	f.Add(AppendCapture(nil, m.Capture()))
	m.applyJump(0)
	f.Add(AppendCapture(nil, m.Capture()))
	f.Fuzz(func(t *testing.T, data []byte) {
		capture, err := DecodeCapture(data)
		if err != nil {
			return
		}
		encoded := AppendCapture(nil, capture)
		if decoded, err := DecodeCapture(encoded); err != nil || !bytes.Equal(AppendCapture(nil, decoded), encoded) {
			t.Fatalf("a round trip changed the capture; error %v", err)
		}
	})
}

// BenchmarkApplyOnFollower applies batches of 32 puts of another incarnation.
func BenchmarkApplyOnFollower(b *testing.B) {
	m := newTestMachine(b)
	var commands []Command
	for index := range 32 {
		commands = append(commands, newPut(fmt.Sprint("/registry/pods/", index), 0))
	}
	entry := &raft.Entry{Type: raft.EntryCommand}
	b.ReportAllocs()
	for b.Loop() {
		entry.Index++
		entry.Data = AppendBatch(entry.Data[:0], BatchHeader{Incarnation: 1, Sequence: entry.Index}, commands)
		if _, err := m.Apply(entry, 2); err != nil {
			b.Fatal(err)
		}
	}
}

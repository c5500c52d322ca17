package state

import (
	"fmt"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/limit"
)

func newVersion4Machine(t testing.TB) testMachine {
	m := newTestMachine(t)
	m.applyJump(0)
	return m
}

func newLimit(set limit.Limit) Command { return NewLimitCommand(limit.Change{Limit: set}) }

// newBranches returns a transaction that puts takenKey, and would otherwise put otherKey.
func newBranches(takenKey, otherKey string) Command {
	makePut := func(key string) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}}
	}
	return NewTxnCommand(&pb.TxnRequest{Success: makePut(takenKey), Failure: makePut(otherKey)})
}

func TestNoSpacePermitsOnlyElectionWritesFromVersion4(t *testing.T) {
	m, alarm := newTestMachine(t), NewAlarmCommand(Alarm{1, pb.AlarmType_NOSPACE}, true)
	m.expectError(nil, newPut("a", 0), NewLeaseGrantCommand(0xab, 600), alarm)
	permitted := []Command{newPut("a", 0), newBranches("a", "a"), NewLeaseGrantCommand(2, maxReserveTTL), newPut("election/ab", 0xab)}
	m.expectError(rpctypes.ErrGRPCNoSpace, permitted...)
	m.expectError(ErrLimitsUnsupported, newLimit(limit.Limit{Priority: limit.PriorityCritical}))

	m.applyJump(0)
	m.expectError(nil, permitted...)
	large := NewPutCommand(&pb.PutRequest{Key: []byte("a"), Value: []byte(strings.Repeat("x", maxReserveBytes))})
	m.expectError(rpctypes.ErrGRPCNoSpace, newPut("b", 0), newBranches("a", "b"), newPut("election/other", 0xab), NewLeaseGrantCommand(3, maxReserveTTL+1), large)
	m.expectError(nil, newLimit(limit.Limit{Subject: limit.Subject{Prefix: "a"}, Priority: limit.PriorityCritical}), large, newPut("a2", 0))
	m.expectError(rpctypes.ErrGRPCNoSpace, newBranches("a3", "b"))
}

func TestKeyLimitsNestAndPermitUpdatesAndDeletes(t *testing.T) {
	m := newVersion4Machine(t)
	m.expectError(nil, newPut("a/b/1", 0), newLimit(limit.Limit{Subject: limit.Subject{Prefix: "a/"}, MaxKeys: new(int64(3))}),
		newLimit(limit.Limit{Subject: limit.Subject{Prefix: "a/b/"}, MaxKeys: new(int64(2))}), newBranches("a/b/2", "a/b/2"))
	m.expectError(limit.ErrExceeded, newPut("a/b/3", 0), newBranches("a/1", "a/2"))
	m.expectError(nil, newPut("a/1", 0), newPut("a/b/1", 0), newPut("b", 0))
	m.expectError(limit.ErrExceeded, newPut("a/2", 0))
	m.expectError(nil, newDelete("a/b/1"), newPut("a/2", 0))
}

func TestLimitsAndLeaseOwnersAreInCheckpointAndHash(t *testing.T) {
	m := newVersion4Machine(t)
	m.expectError(nil, listAuthSetupCommands()...)
	agent, hashWithoutLimit := Guard{User: "agent", AuthRevision: m.Auth().Revision()}, m.Hash().Hash
	m.expectError(nil, newLimit(limit.Limit{Subject: limit.Subject{User: "agent"}, MaxLeases: new(int64(1))}))
	if m.Hash().Hash == hashWithoutLimit {
		t.Error("the limit did not change the hash")
	}
	m.expectError(nil, NewLeaseGrantCommand(1, 10).WithGuard(agent))
	loaded := m.reloadCheckpoint()
	if loaded.Hash() != m.Hash() {
		t.Errorf("the checkpoint has the hash %+v, expected %+v", loaded.Hash(), m.Hash())
	}
	loaded.expectError(limit.ErrExceeded, NewLeaseGrantCommand(2, 10).WithGuard(agent))
	loaded.expectError(nil, NewLeaseExpiryCommand(testTerm, loaded.Leases().List()), NewLeaseGrantCommand(2, 10).WithGuard(agent))
}

// BenchmarkApplyWithLimits is BenchmarkApplyOnFollower with 100 limits, of which one may match.
func BenchmarkApplyWithLimits(b *testing.B) {
	for name, prefix := range map[string]string{"unmatched": "/registry/events/", "matched": "/registry/0/"} {
		b.Run(name, func(b *testing.B) {
			m := newVersion4Machine(b)
			for index := range 100 {
				subject := limit.Subject{Prefix: keyrange.Prefix(fmt.Sprint("/registry/", index, "/"))}
				m.expectError(nil, newLimit(limit.Limit{Subject: subject, MaxKeys: new(int64(1000))}))
			}
			var commands []Command
			for index := range 32 {
				commands = append(commands, newPut(fmt.Sprint(prefix, index), 0))
			}
			entry := &raft.Entry{Type: raft.EntryCommand, Index: m.Applied().Index}
			b.ReportAllocs()
			for b.Loop() {
				entry.Index++
				entry.Data = AppendBatch(entry.Data[:0], BatchHeader{Incarnation: 1, Sequence: entry.Index}, commands)
				if _, err := m.Apply(entry, 2); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestDiskShortageIsInCheckpointUntilItsAlarmIsCleared(t *testing.T) {
	m, shortage := newVersion4Machine(t), DiskShortage{AlarmMemberID: 1, FullMemberID: 2, RequiredBytes: 3}
	otherAlarm := Alarm{2, pb.AlarmType_NOSPACE}
	m.expectError(nil, NewDiskShortageCommand(shortage), NewAlarmCommand(otherAlarm, true), NewAlarmCommand(otherAlarm, false))
	loaded := m.reloadCheckpoint()
	if loaded.GetDiskShortage() != shortage || !loaded.HasAlarm(pb.AlarmType_NOSPACE) {
		t.Fatalf("the checkpoint has %+v and alarms %v, expected %+v and its alarm", loaded.GetDiskShortage(), loaded.Alarms(), shortage)
	}
	loaded.expectError(nil, NewAlarmCommand(shortage.GetAlarm(), false))
	if loaded.GetDiskShortage() != (DiskShortage{}) {
		t.Errorf("%+v remains after the disarm", loaded.GetDiskShortage())
	}
}

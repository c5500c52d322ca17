package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/mvcc"
)

const budgetKeyCount = 20_000

var budgetKeys = keyrange.Range{Key: []byte("data/"), End: []byte("data0")}

func newMachineOfVersion(t testing.TB, clusterVersion version.Cluster) testMachine {
	m := newTestMachine(t)
	m.applyEntry(raft.EntryConfiguration, raft.AppendConfiguration(nil, &raft.Configuration{Version: clusterVersion}))
	return m
}

// newLoadedMachine has budgetKeys, of which only the last has version 2, a value of 4 MiB, and a key of 4 MiB.
func newLoadedMachine(t testing.TB, clusterVersion version.Cluster) testMachine {
	m, large := newMachineOfVersion(t, clusterVersion), strings.Repeat("x", 4<<20)
	commands := []Command{
		newPut("data/last", 0), newPut("data/last", 0), newPut("long/"+large, 0), NewPutCommand(&pb.PutRequest{Key: []byte("large"), Value: []byte(large)}),
	}
	for index := range budgetKeyCount {
		commands = append(commands, newPut(fmt.Sprint("data/", index), 0))
	}
	m.expectError(nil, commands...)
	return m
}

func newNestedCompare(compare *pb.Compare) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: []*pb.Compare{compare}}}}
}

func newFailingCompare() *pb.RequestOp {
	return newNestedCompare(&pb.Compare{Key: budgetKeys.Key, RangeEnd: budgetKeys.End, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_Version{Version: 2}})
}

func newBudgetRange(request *pb.RangeRequest) *pb.RequestOp {
	request.Key, request.RangeEnd = budgetKeys.Key, budgetKeys.End
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// newRepeatingTxn returns a transaction with count copies of operation and a put.
func newRepeatingTxn(operation *pb.RequestOp, count int) Command {
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("result")}}}
	return NewTxnCommand(&pb.TxnRequest{Success: append(slices.Repeat([]*pb.RequestOp{operation}, count), put)})
}

// No proposer has estimated these commands, as if the keys had changed since.
func TestApplierRejectsExpensiveTxnFromVersion5(t *testing.T) {
	m, follower, earlier := newLoadedMachine(t, version.Cluster5), newLoadedMachine(t, version.Cluster5), newLoadedMachine(t, version.Cluster4)
	compareValues := func(keys keyrange.Range, result pb.Compare_CompareResult) *pb.RequestOp {
		return newNestedCompare(&pb.Compare{Key: keys.Key, RangeEnd: keys.End, Target: pb.Compare_VALUE, Result: result, TargetUnion: &pb.Compare_Value{Value: []byte("z")}})
	}
	for name, test := range map[string]struct {
		operation *pb.RequestOp
		count     int
	}{
		"compare that fails at its last key": {newFailingCompare(), 110},
		"compare of a long key":              {newNestedCompare(&pb.Compare{Key: []byte("long/"), RangeEnd: []byte("long0")}), 520},
		"compare of many values":             {compareValues(budgetKeys, pb.Compare_EQUAL), 12},
		"compare of a large value":           {compareValues(keyrange.Range{Key: []byte("large")}, pb.Compare_LESS), 520},
		"range":                              {newBudgetRange(&pb.RangeRequest{}), 36},
		"range of history":                   {newBudgetRange(&pb.RangeRequest{Revision: budgetKeyCount, CountOnly: true}), 110},
		"range with a filter":                {newBudgetRange(&pb.RangeRequest{Limit: 1, MaxModRevision: 1}), 110},
		"range of the newest key":            {newBudgetRange(&pb.RangeRequest{Limit: 1, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND}), 110},
	} {
		for count, expected := range map[int]error{1: nil, test.count: mvcc.ErrTxnTooExpensive} {
			command, index := newRepeatingTxn(test.operation, count), m.Applied().Index+1
			revision := m.Store().Revision()
			if err := m.applyFrom(1, command).Results[0].Err; !errors.Is(err, expected) || (m.Store().Revision() > revision) != (err == nil) {
				t.Errorf("%s, %d times: the error is %v, and the revision rose by %d; expected %v", name, count, err, m.Store().Revision()-revision, expected)
			}
			data := AppendBatch(nil, BatchHeader{Member: 1, Incarnation: testIncarnation, Sequence: index, Floor: index}, []Command{command})
			if _, err := follower.Apply(&raft.Entry{Index: index, Term: testTerm, Type: raft.EntryCommand, Data: data}, 0); err != nil || follower.Hash() != m.Hash() {
				t.Fatalf("%s, %d times: a member that builds no response has the error %v or another hash", name, count, err)
			}
		}
		if !strings.Contains(name, "large") && !strings.Contains(name, "newest") {
			earlier.expectError(nil, newRepeatingTxn(test.operation, test.count))
		}
	}
	// Digests decide these.
	m.expectError(nil, newRepeatingTxn(compareValues(keyrange.Range{Key: []byte("large")}, pb.Compare_EQUAL), 10_000))
}

func TestExhaustedEntryStillAppliesOrdinaryCommands(t *testing.T) {
	m := newLoadedMachine(t, version.Cluster5)
	expensive := newRepeatingTxn(newFailingCompare(), 1)
	ordinary := []Command{
		NewLeaseGrantCommand(1, 10), newPut("key", 1), newRepeatingTxn(newBudgetRange(&pb.RangeRequest{Limit: 10}), 1),
		newRepeatingTxn(newNestedCompare(&pb.Compare{Key: []byte("key")}), 1000), NewLeaseRevokeCommand(1),
		NewDeleteRangeCommand(&pb.DeleteRangeRequest{Key: budgetKeys.Key, RangeEnd: budgetKeys.End, PrevKv: true}), NewCompactCommand(budgetKeyCount),
	}
	const expensiveCount, appliedCount = 200, 104
	for index, result := range m.applyFrom(1, append(slices.Repeat([]Command{expensive}, expensiveCount), ordinary...)...).Results {
		var expected error
		if index >= appliedCount && index < expensiveCount {
			expected = rpctypes.ErrGRPCRequestTooManyRequests
		}
		if !errors.Is(result.Err, expected) {
			t.Errorf("command %d has the error %v, expected %v", index, result.Err, expected)
		}
	}
}

func TestLeaseAccessFollowsChangesOfKeysAndPermissions(t *testing.T) {
	m := newMachineOfVersion(t, version.Cluster5)
	grant := func(kind auth.ChangeKind, key, end string) Command {
		return NewAuthCommand(auth.Change{Kind: kind, Role: "agent", Permission: auth.Permission{
			Type: authpb.Permission_WRITE, Range: keyrange.Range{Key: []byte(key), End: []byte(end)},
		}})
	}
	commands := []Command{NewLeaseGrantCommand(1, 10)}
	for index := range 100 {
		commands = append(commands, newPut(fmt.Sprint("a", index), 1), newPut(fmt.Sprint("c", index), 1))
	}
	m.expectError(nil, append(commands, listAuthSetupCommands()...)...)
	applyAsRoot := func(command Command) {
		m.expectError(nil, command.WithGuard(Guard{User: auth.Root, AuthRevision: m.Auth().Revision()}))
	}
	expectPut := func(expected error) {
		t.Helper()
		for range 2 {
			m.expectError(expected, newPut("a", 1).WithGuard(Guard{User: "agent", AuthRevision: m.Auth().Revision(), LeaseIDs: []int64{1}}))
		}
	}
	expectPut(rpctypes.ErrGRPCPermissionDenied)
	applyAsRoot(grant(auth.GrantPermission, "c", "d"))
	expectPut(nil)
	if err := m.CheckLeaseAccess(m.Auth(), m.Auth().GetUser("agent"), 1, LeaseRead); err == nil {
		t.Error("the permission to write passed for one to read")
	}
	applyAsRoot(newPut("b", 1))
	expectPut(rpctypes.ErrGRPCPermissionDenied)
	applyAsRoot(newDelete("b"))
	expectPut(nil)
	applyAsRoot(grant(auth.RevokePermission, "c", "d"))
	expectPut(rpctypes.ErrGRPCPermissionDenied)
}

// BenchmarkApplyKubernetesUpdates applies batches of kube-apiserver's guarded updates as their proposer.
func BenchmarkApplyKubernetesUpdates(b *testing.B) {
	const batchLength = 32
	m := newMachineOfVersion(b, version.MaxCluster)
	entry, commands, value := &raft.Entry{Type: raft.EntryCommand, Index: m.Applied().Index}, make([]Command, batchLength), make([]byte, 100)
	for b.Loop() {
		b.StopTimer()
		for index := range commands {
			key, modRevision := fmt.Append(nil, "/registry/pods/", index), m.Store().Revision()+1+int64(index)-batchLength
			if entry.Index == 1 {
				modRevision = 0
			}
			commands[index] = NewTxnCommand(&pb.TxnRequest{
				Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision}}},
				Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}},
				Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
			})
		}
		entry.Index++
		entry.Data = AppendBatch(entry.Data[:0], BatchHeader{Incarnation: 1, Sequence: entry.Index, Floor: entry.Index}, commands)
		b.StartTimer()
		if _, err := m.Apply(entry, 1); err != nil {
			b.Fatal(err)
		}
	}
	if expected := 1 + int64(entry.Index-1)*batchLength; m.Store().Revision() != expected {
		b.Fatalf("the revision is %d, expected %d", m.Store().Revision(), expected)
	}
}

// BenchmarkApplyPutOnLargeLease attaches new keys to a lease with 90,000 keys of two prefixes, for a user with 1,000 roles.
func BenchmarkApplyPutOnLargeLease(b *testing.B) {
	m, commands := newMachineOfVersion(b, version.MaxCluster), []Command{NewLeaseGrantCommand(1, 10)}
	for index := range 90_000 {
		commands = append(commands, newPut(fmt.Sprint("ac"[index%2:][:1], index), 1))
	}
	setup := listAuthSetupCommands()
	commands = append(commands, setup[:len(setup)-1]...)
	for index := range 1000 {
		role := fmt.Sprint("role", index)
		commands = append(commands, NewAuthCommand(auth.Change{Kind: auth.AddRole, Role: role}), NewAuthCommand(auth.Change{Kind: auth.GrantRole, User: "agent", Role: role}))
	}
	m.expectError(nil, append(commands, NewAuthCommand(auth.Change{Kind: auth.GrantPermission, Role: "agent", Permission: auth.Permission{
		Type: authpb.Permission_WRITE, Range: keyrange.Range{Key: []byte("c"), End: []byte("d")},
	}}), setup[len(setup)-1])...)
	guard := Guard{User: "agent", AuthRevision: m.Auth().Revision(), LeaseIDs: []int64{1}}
	for index := 0; b.Loop(); index++ {
		m.expectError(nil, newPut(fmt.Sprint("a/new", index), 1).WithGuard(guard))
	}
}

func TestFilteredRangesWhoseMatchesComeFirstAreAccepted(t *testing.T) {
	m, operation := newLoadedMachine(t, version.Cluster5), newBudgetRange(&pb.RangeRequest{Limit: 1, MinModRevision: 1})
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("result")}}}
	request := &pb.TxnRequest{Success: append(slices.Repeat([]*pb.RequestOp{operation}, 110), put)}
	if cost := m.Store().MeasureTxn(new(mvcc.Scratch), request); cost.ApplierBytes > mvcc.MaxApplierBytes {
		t.Errorf("the estimate is %+v, expected it to be admitted", cost)
	}
	m.expectError(nil, NewTxnCommand(request))
}

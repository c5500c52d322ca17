package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/requestid"
)

// openSession returns a function that gives a command the ID of a slot and a sequence number.
func (m testMachine) openSession() func(slot uint32, sequence uint64, command Command) Command {
	request := requestid.OpenRequest{Secret: 99, SlotCount: requestid.MinSessionSlots}
	session := requestid.Session{Index: m.expectError(nil, NewOpenSessionCommand(request)).Results[0].SessionIndex, Secret: request.Secret}
	return func(slot uint32, sequence uint64, command Command) Command {
		return append(AppendIdentity(nil, requestid.ID{Session: session, Slot: slot, Sequence: sequence}, 1), command...)
	}
}

func TestCopyGetsTheFirstResultAfterStateChangesAndTransfer(t *testing.T) {
	source := newTestMachine(t)
	identify := source.openSession()
	put, failedPut, deletion := identify(0, 1, newPut("a", 0)), identify(1, 1, newPut("b", 5)), identify(2, 1, newDelete("c"))
	source.expectError(rpctypes.ErrGRPCLeaseNotFound, failedPut)
	source.expectError(nil, put, deletion, identify(3, 1, NewLeaseGrantCommand(5, 10)), newPut("c", 0))
	capture, err := DecodeCapture(AppendCapture(nil, source.Capture()))
	if err != nil {
		t.Fatal(err)
	}
	source.requests = requestid.Table{}
	source.Install(capture)

	source.expectError(rpctypes.ErrGRPCLeaseNotFound, failedPut)
	results := source.expectError(nil, put, deletion, identify(3, 1, NewLeaseGrantCommand(6, 20))).Results
	response, err := results[1].Txn.Response()
	if err != nil || response.Header.Revision != 2 || response.Responses[0].GetResponseDeleteRange().Deleted != 0 {
		t.Errorf("the copy of the delete has the response %v and err=%v, expected no deleted key at revision 2", response, err)
	}
	if grant := results[2]; grant.LeaseID != 5 || grant.LeaseTTL != 10 || source.Leases().Len() != 1 || source.Store().Revision() != 3 {
		t.Errorf("the copy of the grant has %+v at revision %d, expected lease 5 and no change after revision 3", grant, source.Store().Revision())
	}
}

func TestRejectionsAreNotRecorded(t *testing.T) {
	m := newTestMachine(t)
	identify := m.openSession()
	m.expectError(nil, identify(0, 2, newPut("a", 0)))
	m.expectError(requestid.ErrSlotReused, identify(0, 1, newPut("late", 0)))
	newTestMachine(t).expectError(requestid.ErrUnknownSession, identify(0, 3, newPut("a", 0)))
	m.expectError(nil, listAuthSetupCommands()...)
	m.expectError(rpctypes.ErrGRPCAuthOldRevision, identify(0, 3, newPut("a", 0)))
	m.expectError(nil, identify(0, 3, newPut("a", 0).WithGuard(Guard{User: auth.Root, AuthRevision: m.Auth().Revision()})))
	if response, err := m.Store().Range(&pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")}); err != nil || response.Count != 1 || response.Kvs[0].Version != 2 {
		t.Errorf("response=%v err=%v, expected only version 2 of the key a", response, err)
	}
}

func TestFenceRejectsOnlyCopiesUpToAnAppliedFloor(t *testing.T) {
	m := newTestMachine(t)
	request := requestid.OpenRequest{Secret: 99, SlotCount: requestid.MinSessionSlots}
	session := requestid.Session{Index: m.expectError(nil, NewOpenSessionCommand(request)).Results[0].SessionIndex, Secret: request.Secret}
	newFencedPut := func(floor, number uint64) Command {
		return append(AppendFence(nil, requestid.Fence{Session: session, Floor: floor, Number: number}), newPut("a", 0)...)
	}
	m.expectError(nil, newFencedPut(0, 3), newFencedPut(0, 1), newFencedPut(4, 6))
	m.Install(m.Capture())
	m.expectError(requestid.ErrFenced, newFencedPut(0, 2), newFencedPut(0, 4))
	m.expectError(nil, newFencedPut(0, 5))
	m.expectError(ErrSkipped, SkippedCommand)
	if revision := m.Store().Revision(); revision != 5 {
		t.Errorf("revision=%d, expected 5 after four puts", revision)
	}
	newTestMachine(t).expectError(requestid.ErrUnknownFence, newFencedPut(0, 7))
}

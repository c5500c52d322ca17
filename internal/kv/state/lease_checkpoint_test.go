package state

import (
	"slices"
	"testing"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/lease"
)

func TestLeaseCheckpointIsIgnoredIfOvertakenOrOfAnotherTerm(t *testing.T) {
	const term = 2
	granted := lease.Lease{ID: 1, TTL: 100, GrantIndex: 1}
	newCheckpoint := func(term, sequence uint64, seconds int64) Command {
		return NewLeaseCheckpointCommand(lease.CheckpointOrder{Term: term, Sequence: sequence}, nil, []lease.Change{{Lease: granted, ElapsedSeconds: seconds}})
	}
	capture := NewMachine(Config{}).Capture()
	for index, step := range []struct {
		command         Command
		expectedSeconds []int64
	}{
		{NewLeaseGrantCommand(granted.ID, granted.TTL), nil},
		{newCheckpoint(term, 1, 30), []int64{30}},
		{newCheckpoint(term, 3, 0), nil},
		{newCheckpoint(term, 2, 60), nil},
		{newCheckpoint(term-1, 9, 60), nil},
		{newCheckpoint(term, 4, 30), []int64{30}},
		{NewLeaseRevokeCommand(granted.ID), nil},
		{NewLeaseGrantCommand(granted.ID, granted.TTL), nil},
		{newCheckpoint(term, 5, 30), nil},
	} {
		// Each step starts from an encoded capture, as after a restart.
		machine := NewMachine(Config{})
		machine.Install(capture)
		entryIndex := uint64(index + 1)
		data := AppendBatch(nil, BatchHeader{Incarnation: 1, Sequence: entryIndex}, []Command{step.command})
		_, err := machine.Apply(&raft.Entry{Index: entryIndex, Term: term, Type: raft.EntryCommand, Data: data}, 1)
		if err == nil {
			capture, err = DecodeCapture(AppendCapture(nil, machine.Capture()))
		}
		machine.Close()
		if err != nil {
			t.Fatal(err)
		}
		var seconds []int64
		for _, checkpoint := range capture.Leases.ListCheckpoints() {
			seconds = append(seconds, checkpoint.ElapsedSeconds)
		}
		if !slices.Equal(seconds, step.expectedSeconds) {
			t.Fatalf("the checkpoints after entry %d are %v, expected %v", entryIndex, seconds, step.expectedSeconds)
		}
	}
}

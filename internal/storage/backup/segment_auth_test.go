package backup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/keyrange"
	"steadykv.example/steadykv/internal/base/version"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
	"steadykv.example/steadykv/internal/kv/limit"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/testing/require"
)

func TestSizeOfIncrementDoesNotFollowNumberOfUsers(t *testing.T) {
	const userCount, addedCount, nameBytes = 1000, 60, 1000
	// Version 4 has no encoding for single records, and sends all of them once.
	for clusterVersion, maxBytes := range map[version.Cluster]int{version.Cluster4: 2 * userCount * nameBytes, version.Cluster5: 2 * addedCount * nameBytes} {
		machine := newMachineWithVersion(t, clusterVersion)
		addUsers := func(prefix string, count int) {
			for index := range count {
				applyCommands(t, machine, state.NewAuthCommand(auth.Change{Kind: auth.AddUser, User: fmt.Sprint(strings.Repeat(prefix, nameBytes), index)}))
			}
		}
		addUsers("a", userCount)
		start, err := requestIncrement(machine, Point{})
		require.NoError(t, err)
		addUsers("b", addedCount)
		sent, err := encodeStream(machine, appendSegmentField(nil, SegmentRequest{ClusterID: testClusterID, Start: start.End}))
		if err != nil || len(sent) > maxBytes {
			t.Errorf("in cluster version %d, the increment has %d bytes and the error %v, expected at most %d bytes", clusterVersion, len(sent), err, maxBytes)
		}
	}
}

func TestChangesOfIncrementLeadToEachStateOfUsersRolesAndLimits(t *testing.T) {
	machine, random := newMachineWithVersion(t, version.Cluster5), rand.New(rand.NewPCG(1, 2))
	start, err := requestIncrement(machine, Point{})
	require.NoError(t, err)
	metadata, expected := machine.Capture().Metadata, map[uint64][]byte{}
	encodeMetadata := func(encoded *state.Metadata) []byte {
		return limit.AppendTable(auth.AppendState(nil, encoded.Auth), encoded.Limits)
	}
	names := []string{auth.Root, "first", "second"}
	for range 3000 {
		user, role := names[random.IntN(len(names))], names[random.IntN(len(names))]
		change := auth.Change{Kind: auth.ChangeKind(1 + random.IntN(int(auth.RevokePermission))), User: user, Role: role, Secret: []byte(role), Permission: auth.Permission{Range: keyrange.Range{Key: []byte(user)}}}
		command := state.NewAuthCommand(change)
		if change.Kind == auth.SetTokenKey {
			changed := limit.Change{Limit: limit.Limit{Subject: limit.Subject{Prefix: keyrange.Prefix(user)}}, IsRemoval: random.IntN(4) == 0}
			*changed.ListValues()[random.IntN(2)] = new(random.Int64N(3) - 1)
			command = state.NewLimitCommand(changed)
		}
		if machine.Auth().IsEnabled() {
			command = command.WithGuard(state.Guard{User: auth.Root, AuthRevision: machine.Auth().Revision()})
		}
		index := machine.Applied().Index + 1
		data := state.AppendBatch(nil, state.BatchHeader{Incarnation: 1, Sequence: index}, []state.Command{command})
		_, err := machine.Apply(&raft.Entry{Index: index, Term: 1, Type: raft.EntryCommand, Data: data}, 1) // The command may be rejected.
		require.NoError(t, err)
		expected[index] = encodeMetadata(&machine.Capture().Metadata)
	}
	header, err := requestIncrement(machine, start.End)
	require.NoError(t, err)
	for _, change := range header.Changes {
		if metadata.ApplyChange(change); !bytes.Equal(encodeMetadata(&metadata), expected[change.Index]) {
			t.Fatalf("the change at index %d gives %q, expected %q", change.Index, encodeMetadata(&metadata), expected[change.Index])
		}
	}
	if len(header.Changes) < 1000 || metadata.ComputeBackupHash() != header.End.MetadataHash {
		t.Errorf("%d changes give the hash %x, expected at least 1000 and %x", len(header.Changes), metadata.ComputeBackupHash(), header.End.MetadataHash)
	}
}

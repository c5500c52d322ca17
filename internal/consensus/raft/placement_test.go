package raft

import (
	"errors"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

func TestEachPlacementChangeSetsOneField(t *testing.T) {
	requested := Member{ID: 9, Placement: Placement{Zone: "a", LeaderPriority: -3, IsCordoned: true}}
	for changeType, expected := range map[ChangeType]Placement{ChangeZone: {Zone: "a"}, ChangeLeaderPriority: {LeaderPriority: -3}, ChangeCordon: {IsCordoned: true}} {
		change, err := DecodeChange(AppendChange(nil, Change{Type: changeType, Member: requested}))
		configuration := newSampleConfiguration()
		if err != nil || change.IsReflectedIn(configuration) || !errors.Is(change.Validate(configuration), ErrInvalidChange) {
			t.Fatalf("type %d: decoding returned %v, and validation at version 1 returned %v", changeType, err, change.Validate(configuration))
		}
		configuration.Version = version.Cluster4
		next, err := DecodeConfiguration(AppendConfiguration(nil, change.applyTo(configuration)))
		if err != nil || change.Validate(configuration) != nil || !change.IsReflectedIn(next) || next.FindMember(9).Placement != expected {
			t.Errorf("type %d: the configuration is %+v, %v, expected the placement %+v", changeType, next, err, expected)
		}
	}
}

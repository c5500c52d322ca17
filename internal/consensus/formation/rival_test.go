package formation

import (
	"testing"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// createRival returns a serving single voter that has continued the voter with id of three, at the epoch id.
func createRival(id uint64, age, servingDuration time.Duration) Identity {
	voters := []ReplacedMember{{1, 11}, {2, 12}, {3, 13}}
	return Identity{
		ID: id, ClusterID: 100 + id, IsFormed: true, IsForced: true, HasTakenSourceURL: true, StateDigest: id, IsServing: true, StopsIfReplaced: true, SuccessionAge: age, ServingDuration: servingDuration,
		Position: raft.Position{Configuration: raft.NewConfiguration([]raft.Member{{ID: id}})}, SourceVoters: voters, Succession: Succession{Epoch: id, Replaced: voters[id-1 : id]},
	}
}

func TestOnlyOneOfTwoRivalsStops(t *testing.T) {
	addVoter := func(identity *Identity) {
		identity.Position.Configuration = raft.NewConfiguration([]raft.Member{{ID: identity.ID}, {ID: 9}})
	}
	for name, test := range map[string]struct {
		change                   func(earlier, later *Identity)
		stopsEarlier, stopsLater bool
	}{
		"the earlier has restarted":    {change: func(_, _ *Identity) {}, stopsEarlier: true},
		"both have restarted":          {change: func(_, later *Identity) { later.ServingDuration = time.Millisecond }, stopsEarlier: true},
		"the earlier has kept serving": {change: func(earlier, _ *Identity) { earlier.ServingDuration = time.Hour }, stopsLater: true},
		"the earlier has grown":        {change: func(earlier, _ *Identity) { addVoter(earlier) }, stopsLater: true},
		"the later does not serve":     {change: func(_, later *Identity) { later.IsServing = false }},
		"both start": {change: func(earlier, later *Identity) {
			earlier.IsServing, earlier.ServingDuration, later.IsServing, later.ServingDuration = false, 0, false, 0
		}, stopsEarlier: true},
		"the later is a drill":     {change: func(_, later *Identity) { later.HasTakenSourceURL = false }},
		"the later was restored":   {change: func(_, later *Identity) { later.IsForced = false }, stopsEarlier: true},
		"the earlier was restored": {change: func(earlier, _ *Identity) { earlier.IsForced = false }, stopsEarlier: true},
		"the earlier has served throughout a restore": {change: func(earlier, later *Identity) {
			earlier.ServingDuration, later.IsForced = time.Hour, false
		}, stopsLater: true},
		"the earlier is established, and a restore has no write": {change: func(_, later *Identity) {
			later.IsForced, later.IsUnchanged = false, true
		}, stopsLater: true},
		"an abandoned restore starts": {change: func(earlier, later *Identity) {
			earlier.ServingDuration, later.IsForced, later.ServingDuration = 2*maxStartSkew, false, time.Second
			later.SuccessionAge = time.Hour
		}, stopsLater: true},
		// Bug 2720. Succession.Replaced still has a disk of the earlier's source.
		"the later is an unrelated restore on a spare machine": {change: func(_, later *Identity) {
			later.IsForced, later.SourceVoters = false, []ReplacedMember{{2, 22}}
		}},
		"the earlier returns to a restore": {change: func(earlier, later *Identity) {
			earlier.ServingDuration, later.IsForced = 0, false
		}, stopsEarlier: true},
		"that restore has no write": {change: func(earlier, later *Identity) {
			earlier.ServingDuration, later.IsForced, later.IsUnchanged = 0, false, true
		}},
		"both have grown": {change: func(earlier, later *Identity) { addVoter(earlier); addVoter(later) }, stopsEarlier: true},
		"the sources are unrelated": {change: func(_, later *Identity) {
			later.SourceVoters = []ReplacedMember{{1, 21}, {2, 22}}
			later.Succession.Replaced = later.SourceVoters[1:]
		}},
	} {
		earlier, later := createRival(1, time.Hour, time.Second), createRival(2, time.Minute, time.Minute)
		test.change(&earlier, &later)
		if stopsEarlier, stopsLater := earlier.YieldsToRival(later), later.YieldsToRival(earlier); stopsEarlier != test.stopsEarlier || stopsLater != test.stopsLater {
			t.Errorf("%s: stopsEarlier=%t stopsLater=%t, expected %t and %t", name, stopsEarlier, stopsLater, test.stopsEarlier, test.stopsLater)
		}
	}
}

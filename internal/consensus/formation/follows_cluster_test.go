package formation

import (
	"testing"

	"steadykv.example/steadykv/internal/testing/knownbug"
)

// Bugs 2760 and 2770.
func TestSuccessionFollowsOnlyAnEarlierCluster(t *testing.T) {
	replaced := []ReplacedMember{{ID: 1}}
	restored, reinstated := Succession{Epoch: 5, Replaced: replaced}, Succession{Epoch: 5, Replaced: replaced, IsReinstated: true}
	for name, test := range map[string]struct {
		own, other Succession
		expected   bool
	}{
		"own cluster":                        {restored, restored, false},
		"later restore":                      {restored, Succession{Epoch: 6, Replaced: replaced}, false},
		"original cluster":                   {restored, Succession{Epoch: 1}, true},
		"earlier restore":                    {restored, Succession{Epoch: 3, Replaced: replaced}, true},
		"peer that was reinstated earlier":   {reinstated, Succession{Epoch: 4, Replaced: replaced, IsReinstated: true}, false},
		"restore before the reinstatement":   {reinstated, Succession{Epoch: 3, Replaced: replaced}, true},
		"reinstatement before a new restore": {restored, Succession{Epoch: 4, Replaced: replaced, IsReinstated: true}, true},
	} {
		if actual := test.own.FollowsCluster(7, []Identity{{ClusterID: 7, Succession: test.other}}); actual != test.expected {
			t.Errorf("%s: FollowsCluster returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSuccessionOfAnEmptyClusterFollowsAnEarlierCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 2771, "would join the earlier cluster")
	if !(Succession{Epoch: 5}).FollowsCluster(7, []Identity{{ClusterID: 7, Succession: Succession{Epoch: 1}}}) {
		t.Error("the member would join the earlier cluster")
	}
}

func TestOnlyReinstatedMemberDoesNotFollowItsOwnCluster(t *testing.T) {
	knownbug.ExpectFailure(t, 2770, "would refuse its own cluster")
	original := Succession{Epoch: 1}
	own := original.Merge(Succession{Epoch: 5, Replaced: []ReplacedMember{{ID: 1}}, IsReinstated: true})
	if own.FollowsCluster(7, []Identity{{ClusterID: 7, Succession: original}}) {
		t.Error("the member would refuse its own cluster")
	}
}

package formation

import "testing"

func TestRestoredMemberJoinsOnlyAClusterFromItsBackup(t *testing.T) {
	const empty, backup, otherBackup = 0, 7, 9
	peers := listPeers(3)
	for _, test := range []struct {
		ownDigest, clusterDigest uint64
		isAccepted               bool
	}{{empty, backup, true}, {backup, backup, true}, {backup, empty, false}, {backup, otherBackup, false}} {
		formed := createIdentity(t, peers, 1, 2, test.clusterDigest)
		formed.IsFormed = true
		next, err := Advance(createIdentity(t, peers, 0, 1, test.ownDigest), []Identity{formed}, false)
		if (err == nil) != test.isAccepted || next.IsFormed != test.isAccepted {
			t.Errorf("%+v: error is %v and IsFormed is %t", test, err, next.IsFormed)
		}
	}
}

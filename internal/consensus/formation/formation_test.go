package formation

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/version"
)

func listPeers(count int) []Peer {
	var peers []Peer
	for i := range count {
		peers = append(peers, Peer{fmt.Sprint("m", i), []string{fmt.Sprintf("http://127.0.0.1:%d", 2380+i)}})
	}
	return peers
}

func createIdentity(t testing.TB, peers []Peer, index int, nonce, stateDigest uint64) Identity {
	t.Helper()
	identity, err := NewIdentity(peers[index].Name, "token", peers, nonce, stateDigest)
	if err != nil {
		t.Fatal(err)
	}
	identity.MaxVersion, identity.Position.Configuration.Version = version.MaxCluster, version.MaxCluster
	return identity
}

// Members poll random subsets of their peers while a minority is erased at random times.
func TestFormationYieldsOneClusterAndNoErasedInitialMember(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		peers := listPeers([]int{1, 2, 3, 5}[seed%4])
		members := make([]Identity, len(peers))
		for i := range members {
			members[i] = createIdentity(t, peers, i, random.Uint64(), 0)
		}
		var formedNonces []uint64
		var clusterID uint64
		for step := range 400 {
			isFaulty, index := step < 200, random.IntN(len(members))
			othersFormed := 0
			var responses []Identity
			for i, other := range members {
				if i != index && other.IsFormed {
					othersFormed++
				}
				if i != index && (!isFaulty || random.IntN(4) > 0) {
					responses = append(responses, other)
				}
			}
			if isFaulty && random.IntN(20) == 0 && (!members[index].IsFormed || othersFormed > 0) {
				members[index] = createIdentity(t, peers, index, random.Uint64(), 0)
			}
			if members[index].IsFormed {
				continue
			}
			next, err := Advance(members[index], responses, false)
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			members[index] = next
			if next.IsFormed && clusterID == 0 {
				clusterID = next.ClusterID
				for _, member := range members {
					formedNonces = append(formedNonces, member.Nonce)
				}
			}
		}
		for i, member := range members {
			if !member.IsFormed || member.ClusterID != clusterID || member.IsInitialMember() != (member.Nonce == formedNonces[i]) {
				t.Fatalf("seed %d: member %d is %+v, expected cluster %x with founder nonce %d", seed, i, member, clusterID, formedNonces[i])
			}
		}
	}
}

func TestAdvanceRejectsConflicts(t *testing.T) {
	peers := listPeers(3)
	own := createIdentity(t, peers[:2], 0, 1, 0)
	formed := createIdentity(t, peers[1:], 0, 2, 0)
	formed.IsFormed = true
	formedWithOwn := createIdentity(t, peers, 1, 2, 0)
	formedWithOwn.IsFormed = true
	for expected, pair := range map[string][2]Identity{
		"different --initial-cluster": {own, createIdentity(t, peers, 1, 2, 0)},
		"same backup file":            {own, createIdentity(t, peers[:2], 1, 2, 7)},
		"member add":                  {own, formed},
		"did not start from":          {createIdentity(t, peers, 0, 1, 7), formedWithOwn},
	} {
		next, err := Advance(pair[0], pair[1:], false)
		if err == nil || !strings.Contains(err.Error(), expected) || next.IsFormed || errors.Is(err, ErrNotAdded) != (expected == "member add") {
			t.Errorf("err=%v isFormed=%t, expected an error with %q", err, next.IsFormed, expected)
		}
	}
}

func FuzzDecodeIdentity(f *testing.F) {
	f.Add(AppendIdentity(nil, createIdentity(f, listPeers(3), 0, 1, 2)))
	f.Fuzz(func(t *testing.T, data []byte) {
		identity, err := DecodeIdentity(data)
		if err != nil {
			return
		}
		encoded := AppendIdentity(nil, identity)
		if again, err := DecodeIdentity(encoded); err != nil || !bytes.Equal(AppendIdentity(nil, again), encoded) {
			t.Fatalf("round trip of %+v: %+v, %v", identity, again, err)
		}
	})
}

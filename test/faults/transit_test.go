package faults

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/workload"
)

func generateIncompressibleValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // It never fails.
	return value
}

func putThroughMember(t *testing.T, cluster *harness.Cluster, member *harness.Member, key string, value []byte) (revision int64) {
	t.Helper()
	response, err := cluster.NewClient(member).Put(harness.NewContext(t), key, string(value))
	harness.RequireNoError(t, err)
	return response.Header.Revision
}

func expectValueOnEachMember(t *testing.T, cluster *harness.Cluster, key string, expected []byte, options ...clientv3.OpOption) {
	t.Helper()
	for _, member := range cluster.Members {
		response, err := cluster.NewClient(member).Get(harness.NewContext(t), key, options...)
		harness.RequireNoError(t, err)
		if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != string(expected) {
			t.Fatalf("%s returned a value for key %q that differs from the one written", member.Name, key)
		}
	}
}

func TestBitInvertedInTransitChangesNoValue(t *testing.T) {
	t.Parallel()
	raw, compressible := generateIncompressibleValue(512), []byte(strings.Repeat(rand.Text(), 100))
	for _, test := range []struct {
		name string
		// The relay corrupts the first byte of pattern. In a compressed value, that is its length.
		value, pattern   []byte
		isLeaderProposer bool
	}{
		{"compressed from a follower", compressible, s2.Encode(nil, compressible), false},
		{"raw from a follower", raw, raw[:32], false},
		{"from the leader to one follower", raw, raw[:32], true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cluster, relay := startRelayedCluster(t, harness.NewFaultOptions(3))
			proposer := cluster.WaitForLeader()
			followers := cluster.ListOthers(proposer)
			if !test.isLeaderProposer {
				proposer = followers[0]
			}
			relay.corruptDuring(test.pattern, 1, func() { putThroughMember(t, cluster, proposer, "key", test.value) })
			expectValueOnEachMember(t, cluster, "key", test.value)

			for index := range 4 {
				putThroughMember(t, cluster, proposer, fmt.Sprint("filler", index), generateIncompressibleValue(256<<10))
			}
			harness.RequireNoError(t, followers[1].Erase())
			cluster.StartMembers(followers[1])
			expectValueOnEachMember(t, cluster, "key", test.value)
		})
	}
}

func TestCatchUpRepeatsCorruptedData(t *testing.T) {
	t.Parallel()
	cluster, relay := startRelayedCluster(t, harness.NewFaultOptions(3))
	leader := cluster.WaitForLeader()
	receiver := cluster.ListOthers(leader)[0]
	// The import carries the second value, and the backfill the first.
	values := [][]byte{generateIncompressibleValue(512), generateIncompressibleValue(512)}
	firstRevision := putThroughMember(t, cluster, leader, "key", values[0])
	putThroughMember(t, cluster, leader, "key", values[1])
	for index := range 4 {
		putThroughMember(t, cluster, leader, fmt.Sprint("filler", index), generateIncompressibleValue(256<<10))
	}
	for _, corrupted := range values {
		harness.RequireNoError(t, receiver.Erase())
		relay.corruptDuring(corrupted[:32], 2, func() {
			cluster.StartMembers(receiver)
			client := cluster.NewClient(receiver)
			harness.WaitUntil(t, "the receiver has the complete history", func() bool {
				_, err := client.HashKV(harness.NewContext(t), receiver.ClientURL, 0)
				return err == nil
			})
		})
		for offset, expected := range values {
			expectValueOnEachMember(t, cluster, "key", expected, clientv3.WithRev(firstRevision+int64(offset)))
		}
	}
}

func TestCorruptedPacketsChangeNoResponse(t *testing.T) {
	cluster, load := startLoadedCluster(t, 3, workload.Options{})
	for _, fault := range []transport.LinkFault{{CorruptionIn: 0.01, CorruptionOut: 0.01}, {CorruptionIn: 0.3, CorruptionOut: 0.3}} {
		leader := cluster.WaitForLeader()
		for _, member := range []*harness.Member{leader, cluster.ListOthers(leader)[0]} {
			cluster.SetFault(member, harness.Fault{Link: fault})
			load.WaitForWrites(4 * progressWrites)
			cluster.SetFault(member, harness.Fault{})
		}
	}
	load.Finish()
}

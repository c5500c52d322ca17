package links

import (
	"fmt"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

func TestForwardedValuesSurviveACutAndACrash(t *testing.T) {
	const writersPerMember, valueBytes, entriesPerPhase = 16, 16 << 10, 100
	t.Parallel()
	cluster := harness.StartCluster(t, harness.NewFaultOptions(5))
	capped := harness.Fault{Link: transport.LinkFault{BytesPerSecond: 4 << 20}}
	for _, member := range cluster.Members {
		cluster.SetFault(member, capped)
	}
	var acknowledged sync.Map
	var writers sync.WaitGroup
	stop := make(chan struct{})
	stopWriters := sync.OnceFunc(func() {
		close(stop)
		writers.Wait()
	})
	defer stopWriters()
	for writer := range writersPerMember * len(cluster.Members) {
		client := cluster.NewClient()
		writers.Go(func() {
			for index := 0; ; index++ {
				select {
				case <-stop:
					return
				default:
				}
				key, value := fmt.Sprint(writer, "/", index), harness.NewRandomValue(valueBytes)
				_, err := client.Put(harness.NewContext(t), key, value)
				if err == nil {
					acknowledged.Store(key, value)
				}
			}
		})
	}
	waitForDelegation := func(members []*harness.Member) {
		countEntries := func() (count float64) {
			for _, member := range members {
				count += cluster.ReadMetric(member, "steadykv_delegated_entries_total")
			}
			return count
		}
		initialCount := countEntries()
		harness.WaitUntil(t, "followers have forwarded entries", func() bool { return countEntries() > initialCount+entriesPerPhase })
	}
	waitForDelegation(cluster.Members)

	followers := cluster.ListOthers(cluster.WaitForLeader())
	cut := capped
	cut.Link.BlockedOut = []uint64{cluster.GetMemberID(followers[1]), cluster.GetMemberID(followers[2])}
	cluster.SetFault(followers[0], cut)
	waitForDelegation(cluster.Members)
	followers[3].Kill()
	running := cluster.ListOthers(followers[3])
	waitForDelegation(running)

	for _, member := range running {
		cluster.SetFault(member, harness.Fault{})
	}
	stopWriters()
	cluster.StartMembers(followers[3])
	for _, member := range cluster.Members {
		response, err := cluster.NewClient(member).Get(harness.NewContext(t), "", clientv3.WithPrefix())
		harness.RequireNoError(t, err)
		stored := map[any]string{}
		for _, pair := range response.Kvs {
			stored[string(pair.Key)] = string(pair.Value)
		}
		for key, value := range acknowledged.Range {
			if stored[key] != value {
				t.Fatalf("member %s lacks the acknowledged value of the key %s", member.Name, key)
			}
		}
	}
}

package clients

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/test/harness"
)

// The clients make no call whose redirect would show their other endpoint.
func TestDrainMovesWatchesOfClientsWithTwoEndpoints(t *testing.T) {
	runInNamespaces(t, func(cluster *harness.Cluster) {
		followers := cluster.ListOthers(cluster.WaitForLeader())
		faultTarget, faultTargetID, writer := followers[0], cluster.GetMemberID(followers[0]), cluster.NewClient(followers[1])
		openWatch := func(members ...*harness.Member) (watch clientv3.WatchChan, memberID uint64) {
			watch = cluster.NewClient(members...).Watch(t.Context(), "key", clientv3.WithCreatedNotify())
			created := <-watch
			if !created.Created {
				t.Fatalf("the watch was not created: %v", created.Err())
			}
			return watch, created.Header.MemberId
		}
		singleWatch, _ := openWatch(faultTarget)
		watches := []clientv3.WatchChan{singleWatch}
		harness.WaitUntil(t, "three watches of clients with two endpoints are on the member", func() bool {
			if watch, memberID := openWatch(followers...); memberID == faultTargetID {
				watches = append(watches, watch)
			}
			return len(watches) == 4
		})
		// listSenders writes one event, and returns the member that sent it to each of watches.
		listSenders := func() (memberIDs []uint64) {
			written, err := writer.Put(harness.NewContext(t), "key", "")
			harness.RequireNoError(t, err)
			for index, watch := range watches {
				var response clientv3.WatchResponse
				for isOpen := true; len(response.Events) == 0; {
					select {
					case response, isOpen = <-watch:
					case <-time.After(harness.Timeout):
						t.Fatalf("watch %d has no event", index)
					}
					if !isOpen || response.Err() != nil {
						t.Fatalf("watch %d has ended with the error %v", index, response.Err())
					}
				}
				if revision := response.Events[0].Kv.ModRevision; revision != written.Header.Revision {
					t.Fatalf("watch %d has revision %d, expected %d", index, revision, written.Header.Revision)
				}
				memberIDs = append(memberIDs, response.Header.MemberId)
			}
			return memberIDs
		}
		time.Sleep(connectionCountsDelay)
		// With delay on the peer links, the streams would move without a drain.
		cluster.SetFault(faultTarget, harness.Fault{Process: harness.ProcessFault{PauseDuration: 150 * time.Millisecond, PausePeriod: 250 * time.Millisecond}})
		waitForDrain(t, cluster, faultTarget, func() { listSenders() })
		harness.WaitUntil(t, "the watches of clients with two endpoints have moved", func() bool { return !slices.Contains(listSenders()[1:], faultTargetID) })
	})
}

package clients

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/peer/transport"
	benchclients "steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/test/harness"
)

// connectionCountsDelay lets the members learn of each other's clients.
const connectionCountsDelay = 3 * time.Second

// runInNamespaces calls run with three members that have a network namespace each.
func runInNamespaces(t *testing.T, run func(*harness.Cluster)) {
	t.Parallel()
	harness.RunInPrivateNetwork(t, func() { run(harness.StartCluster(t, harness.Options{MemberCount: 3, UseNamespaces: true})) })
}

// startOneEndpointClients starts clientv3 directly on members[0], and behind each front end of members.
func startOneEndpointClients(t *testing.T, members []*harness.Member) *benchclients.Set {
	kinds := []benchclients.Kind{benchclients.SingleEndpoint, benchclients.HAProxyTCP, benchclients.HAProxyHTTP2, benchclients.DNSName}
	return startClients(t, benchclients.Config{Kinds: kinds}, members)
}

// startClients starts one client of each of config.Kinds, on members[0].
func startClients(t *testing.T, config benchclients.Config, members []*harness.Member) *benchclients.Set {
	config.Endpoints, config.ClientCount = harness.ListEndpoints(members), 1
	config.CallInterval, config.CallTimeout = cmp.Or(config.CallInterval, 20*time.Millisecond), cmp.Or(config.CallTimeout, 20*time.Second)
	set, err := benchclients.Start(harness.NewContext(t), config)
	if errors.Is(err, errors.ErrUnsupported) {
		harness.SkipOutsideCI(t, err.Error())
	}
	harness.RequireNoError(t, err)
	t.Cleanup(func() { set.Close() })
	return set
}

// waitForCalls waits until every kind of client has finished callCount more calls.
func waitForCalls(t *testing.T, set *benchclients.Set, callCount int64) {
	for index, previous := range set.GetResults() {
		harness.WaitUntil(t, string(previous.Kind)+" is served", func() bool { return set.GetResults()[index].Calls >= previous.Calls+callCount })
	}
}

func requireNoFailure(t *testing.T, set *benchclients.Set) {
	results, err := set.Stop(harness.NewContext(t))
	harness.RequireNoError(t, err)
	for _, result := range results {
		if result.FailedCalls > 0 || result.LostLeases > 0 || result.EndedWatches > 0 || result.FailedRenewals > 0 || result.WrongEvents > 0 {
			t.Errorf("%+v, expected no failure", result)
		}
	}
}

// waitForDrain reads the metrics on the link that no fault affects.
func waitForDrain(t *testing.T, cluster *harness.Cluster, faultTarget *harness.Member, sendTraffic func()) {
	harness.WaitUntil(t, "the member drains", func() bool {
		sendTraffic()
		metrics, err := localcluster.SendRequest(t.Context(), http.DefaultClient, http.MethodGet, cluster.GetMonitoringURL(faultTarget)+"/metrics", nil)
		return err == nil && strings.Contains(string(metrics), "\nsteadykv_client_drains_total 1\n")
	})
}

func newDelayFault() harness.Fault {
	const delay = 100 * time.Millisecond
	return harness.Fault{Link: transport.LinkFault{Delay: delay}, Network: harness.NetworkFault{PeerDelayIn: delay, ClientDelayIn: delay, ClientDelayOut: delay}}
}

func endHoldDown(cluster *harness.Cluster, faultTarget *harness.Member) {
	if response, err := http.Post(cluster.GetMonitoringURL(faultTarget)+"/debug/reset-routing", "", nil); err == nil {
		response.Body.Close()
	}
}

// isInRotation reports whether memberID answers one of client's next MemberList calls, which a slow member does not redirect.
func isInRotation(t *testing.T, client *clientv3.Client, memberID uint64) bool {
	for range 6 {
		response, err := client.MemberList(harness.NewContext(t), clientv3.WithSerializable())
		harness.RequireNoError(t, err)
		if response.Header.MemberId == memberID {
			return true
		}
	}
	return false
}

func TestRollingRestartFailsNoCallOfClientsWithOneEndpoint(t *testing.T) {
	runInNamespaces(t, func(cluster *harness.Cluster) {
		set := startOneEndpointClients(t, cluster.Members)
		for _, member := range cluster.Members {
			harness.RequireNoError(t, member.Terminate(harness.Timeout))
			cluster.StartMembers(member)
			waitForCalls(t, set, 50)
		}
		requireNoFailure(t, set)
	})
}

func TestDrainSuitsEveryClientOnOneAddress(t *testing.T) {
	runInNamespaces(t, func(cluster *harness.Cluster) {
		faultTarget := cluster.ListOthers(cluster.WaitForLeader())[0]
		ctx, faultTargetID := harness.NewContext(t), cluster.GetMemberID(faultTarget)
		set := startOneEndpointClients(t, slices.Insert(cluster.ListOthers(faultTarget), 0, faultTarget))
		direct, writer := cluster.NewClient(), cluster.NewClient()
		harness.WaitUntil(t, "the client uses the member", func() bool { return isInRotation(t, direct, faultTargetID) })
		loadCtx, stopLoad := context.WithCancel(ctx)
		defer stopLoad()
		var largePuts errgroup.Group
		largePuts.Go(func() (err error) {
			for ; err == nil && loadCtx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, err = writer.Put(ctx, "large", string(make([]byte, 512<<10)))
			}
			return err
		})
		time.Sleep(connectionCountsDelay)

		cluster.SetFault(faultTarget, newDelayFault())
		waitForDrain(t, cluster, faultTarget, func() {})
		// The second client connects during the drain.
		for _, client := range []*clientv3.Client{direct, cluster.NewClient()} {
			waitForCalls(t, set, 100)
			harness.WaitUntil(t, "a client with all endpoints leaves the member", func() bool {
				for _, key := range []string{"a", "b", "c"} {
					_, err := client.Get(ctx, key)
					harness.RequireNoError(t, err)
				}
				time.Sleep(time.Second)
				return !isInRotation(t, client, faultTargetID)
			})
		}
		_, err := cluster.NewClient(faultTarget).Get(ctx, "a")
		harness.RequireNoError(t, err)
		stopLoad()
		harness.RequireNoError(t, largePuts.Wait())
		requireNoFailure(t, set)

		cluster.SetFault(faultTarget, harness.Fault{})
		harness.WaitUntil(t, "the client returns", func() bool {
			endHoldDown(cluster, faultTarget)
			return isInRotation(t, direct, faultTargetID)
		})
	})
}

// The clients send nothing, so only the member's retransmissions can tell them of the drain.
func TestWatchResumesAfterItsGoAwayWasLost(t *testing.T) {
	runInNamespaces(t, func(cluster *harness.Cluster) {
		const lossDuration = 7 * time.Second
		leader := cluster.WaitForLeader()
		ctx, faultTarget, writer := harness.NewContext(t), cluster.ListOthers(leader)[0], cluster.NewClient(leader)
		var watches []clientv3.WatchChan
		for cluster.ReadMetric(faultTarget, "etcd_debugging_mvcc_watch_stream_total") < 4 {
			// The harness's clients send keepalive pings.
			client, err := clientv3.New(clientv3.Config{Endpoints: cluster.Endpoints()})
			harness.RequireNoError(t, err)
			t.Cleanup(func() { client.Close() })
			watch := client.Watch(ctx, "key", clientv3.WithCreatedNotify())
			<-watch
			watches = append(watches, watch)
		}
		time.Sleep(connectionCountsDelay)
		var revision int64
		putKey := func() {
			response, err := writer.Put(ctx, "key", "")
			harness.RequireNoError(t, err)
			revision = response.Header.Revision
		}
		cluster.SetFault(faultTarget, harness.Fault{Network: harness.NetworkFault{ClientLoss: 1}})
		waitForDrain(t, cluster, faultTarget, putKey)
		time.Sleep(lossDuration)
		cluster.SetFault(faultTarget, harness.Fault{})
		putKey()
		for index, watch := range watches {
			for lastRevision := int64(0); lastRevision < revision; {
				response, isOpen := <-watch
				if !isOpen {
					t.Fatalf("watch %d ended at revision %d, expected %d", index, lastRevision, revision)
				}
				for _, event := range response.Events {
					lastRevision = event.Kv.ModRevision
				}
			}
		}
	})
}

package faults

import (
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/test/harness"
)

// slowBackfillLink carries the current state of writeLongHistory at once, and its history in about 3 s.
var slowBackfillLink = harness.Fault{Link: transport.LinkFault{BytesPerSecond: 2 << 20}}

// writeLongHistory overwrites one key, and returns a function that requires its first version.
func writeLongHistory(t *testing.T, cluster *harness.Cluster, versionCount int) (requireFirstVersion func(*harness.Member)) {
	client, value := cluster.NewClient(), make([]byte, 64<<10)
	first, err := client.Put(harness.NewContext(t), "key", "first")
	harness.RequireNoError(t, err)
	for range versionCount {
		rand.Read(value)
		_, err := client.Put(harness.NewContext(t), "key", string(value))
		harness.RequireNoError(t, err)
	}
	return func(reader *harness.Member) {
		t.Helper()
		response, err := cluster.NewClient(reader).Get(harness.NewContext(t), "key", clientv3.WithRev(first.Header.Revision))
		harness.RequireNoError(t, err)
		if len(response.Kvs) != 1 || string(response.Kvs[0].Value) != "first" {
			t.Fatalf("revision %d has %d keys, expected the first value", first.Header.Revision, len(response.Kvs))
		}
	}
}

func startClusterWithShortLog(t *testing.T, memberCount int) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{MemberCount: memberCount, Arguments: []string{"--max-log-bytes=262144"}})
}

// requireLocalHistory uses HashKV, which is never forwarded. Unlike clientv3, the JSON gateway does not retry it.
func requireLocalHistory(t *testing.T, target *harness.Member, signal string) {
	t.Helper()
	if _, err := target.Request(harness.NewContext(t), http.MethodPost, "/v3/maintenance/hashkv", strings.NewReader("{}")); err != nil {
		t.Errorf("%s reported %s as ready without its history: %v", signal, target.Name, err)
	}
}

// listenForSystemdReadiness returns a function that reports whether the next start of target has sent READY=1.
func listenForSystemdReadiness(t *testing.T, target *harness.Member) func() bool {
	address := &net.UnixAddr{Net: "unixgram", Name: filepath.Join(t.TempDir(), "n")}
	socket, err := net.ListenUnixgram(address.Net, address)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	target.Environment = append(target.Environment, "NOTIFY_SOCKET="+address.Name)
	return func() bool {
		message := make([]byte, 1024)
		harness.RequireNoError(t, socket.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
		length, err := socket.Read(message)
		return err == nil && strings.HasPrefix(string(message[:length]), "READY=1")
	}
}

func TestRollingReplacementKeepsHistory(t *testing.T) {
	cluster := startClusterWithShortLog(t, 3)
	requireFirstVersion := writeLongHistory(t, cluster, 96)
	harness.BuildEtcdctl(t)
	for _, replaced := range cluster.Members {
		harness.RequireNoError(t, replaced.Erase())
		for _, source := range cluster.ListOthers(replaced) {
			cluster.SetFault(source, slowBackfillLink)
		}
		passesProbe := func(path string) bool {
			_, err := replaced.Request(harness.NewContext(t), http.MethodGet, path, nil)
			return err == nil
		}
		pendingSignals := map[string]func() bool{
			"/readyz": func() bool { return passesProbe("/readyz") },
			"/health": func() bool { return passesProbe("/health") },
			"systemd": listenForSystemdReadiness(t, replaced),
			"etcdctl endpoint health": func() bool {
				return cluster.NewEtcdctl("--endpoints="+replaced.ClientURL, "--command-timeout=500ms", "endpoint", "health").Run() == nil
			},
			"etcdctl endpoint status": func() bool {
				status, err := cluster.GetStatus(replaced)
				return err == nil && !status.IsLearner && !slices.ContainsFunc(status.Errors, func(text string) bool { return !strings.HasPrefix(text, "degraded") })
			},
			"steadykv status": func() bool {
				status := cluster.ReadStatus(replaced)
				return slices.ContainsFunc(status.Members, func(row member.MemberStatus) bool {
					// A member can lead during its backfill, which the CATCH-UP column then shows.
					isReadyLeader := row.Role == "leader" && row.Health.Report.CatchUp.Phase == 0
					return row.ID == status.ID && row.Health.IsReachable && (row.Role == "follower" || isReadyLeader)
				})
			},
		}
		startWithoutWaiting(t, replaced)
		harness.WaitUntil(t, "every readiness signal passes", func() bool {
			for signal, isReady := range pendingSignals {
				if isReady() {
					requireLocalHistory(t, replaced, signal)
					delete(pendingSignals, signal)
				}
			}
			return len(pendingSignals) == 0
		})
	}
	requireFirstVersion(cluster.Members[0])
}

func TestMembershipChangesKeepHistory(t *testing.T) {
	for name, isLearner := range map[string]bool{"learner": true, "voter": false} {
		t.Run(name, func(t *testing.T) {
			cluster := startClusterWithShortLog(t, 1)
			requireFirstVersion := writeLongHistory(t, cluster, 96)
			original, client, ctx := cluster.Members[0], cluster.NewClient(), harness.NewContext(t)
			originalID, addMember := cluster.GetMemberID(original), client.MemberAdd
			if isLearner {
				addMember = client.MemberAddAsLearner
			}
			added, err := cluster.NewMember()
			harness.RequireNoError(t, err)
			addition, err := addMember(ctx, []string{added.PeerURL})
			harness.RequireNoError(t, err)
			cluster.SetFault(original, slowBackfillLink)
			startWithoutWaiting(t, added)
			if isLearner {
				harness.WaitUntil(t, "the learner is promoted", func() bool {
					_, err := client.MemberPromote(ctx, addition.Member.ID)
					return err == nil
				})
				requireLocalHistory(t, added, "member promote")
			}
			cluster.WaitForStatus(added, "is a voter", func(status harness.Status) bool { return !status.IsLearner })
			harness.WaitUntil(t, "the original member is removed", func() bool {
				_, err := client.MemberRemove(ctx, originalID)
				return err == nil
			})
			requireLocalHistory(t, added, "member remove")
			requireFirstVersion(added)
		})
	}
}

// If readiness waited for a history that no running member has, a load balancer would have no endpoint.
func TestMembersAreReadyWithoutSourceOfHistory(t *testing.T) {
	cluster := startClusterWithShortLog(t, 3)
	writeLongHistory(t, cluster, 1024)
	source, receivers := cluster.Members[0], cluster.Members[1:]
	for _, receiver := range receivers {
		harness.RequireNoError(t, receiver.Erase())
		for _, other := range cluster.ListOthers(receiver) {
			cluster.SetFault(other, slowBackfillLink)
		}
		startWithoutWaiting(t, receiver)
		cluster.WaitForStatus(receiver, "is promoted", func(status harness.Status) bool { return !status.IsLearner })
	}
	source.Kill()
	cluster.WaitForMembers(receivers...)
	if count := cluster.CountInLog(cluster.WaitForLeader(), "no member has the complete history"); count > 0 {
		t.Fatal("the leader compacted history that a stopped member has")
	}

	harness.RequireNoError(t, source.Erase())
	cluster.StartMembers(source)
	client := cluster.NewClient()
	harness.WaitUntil(t, "the lost history is compacted", func() bool {
		_, err := client.Get(harness.NewContext(t), "key", clientv3.WithRev(2))
		return errors.Is(err, rpctypes.ErrCompacted)
	})
	cluster.WaitForMembers(cluster.Members...)
	harness.RunCommand(t, cluster.NewEtcdctl("--endpoints="+source.ClientURL, "snapshot", "save", filepath.Join(t.TempDir(), "backup")))
}

package faults

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/state"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/test/harness"
)

const (
	acknowledgedKeyCount = 20
	unsupportedVersion   = 0xff
	applySignature       = "func (m *Machine) Apply("
	// laterApply stands for a later release, which accepts a batch of unsupportedVersion.
	laterApply = `func (m *Machine) Apply(entry *raft.Entry, localIncarnation uint64) (Outcome, error) {
		if entry.Type == raft.EntryCommand && len(entry.Data) > 0 && entry.Data[0] == 0xff {
			entry = &raft.Entry{Index: entry.Index, Term: entry.Term, Type: raft.EntryNoop}
		}
		return m.applySupported(entry, localIncarnation)
	}
	func (m *Machine) applySupported(`
)

func encodeBatch(commands ...state.Command) []byte {
	return state.AppendBatch(nil, state.BatchHeader{Member: 1, Incarnation: 1, Sequence: 1, Floor: 1}, commands)
}

// appendToEveryLog gives each stopped member the longest log, followed by an entry with data.
func appendToEveryLog(t *testing.T, cluster *harness.Cluster, data []byte) {
	var stores []*storage.Storage
	var longest []*raft.Entry
	for _, member := range cluster.Members {
		cluster.DeleteMarkers(member)
		store, err := storage.Open(storage.Config{Directory: member.DataDirectory})
		harness.RequireNoError(t, err)
		stores = append(stores, store)
		if entries := store.TakeRestored().Entries; len(entries) > len(longest) {
			longest = entries
		}
	}
	last := longest[len(longest)-1]
	longest = append(longest, &raft.Entry{Index: last.Index + 1, Term: last.Term, Type: raft.EntryCommand, Data: data})
	for _, store := range stores {
		store.Append(nil, longest[store.Machine().Applied().Index+1-longest[0].Index:], 0)
		harness.RequireNoError(t, store.Close())
	}
}

func startClusterWithKeys(t *testing.T, memberCount int) *harness.Cluster {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: memberCount})
	client := cluster.NewClient()
	for index := range acknowledgedKeyCount {
		_, err := client.Put(harness.NewContext(t), fmt.Sprint("key", index), "value")
		harness.RequireNoError(t, err)
	}
	return cluster
}

// startClusterStoppedByEntry returns five stopped members, each of which has exited
// at a committed entry with data, logged expectedTexts and kept its files.
func startClusterStoppedByEntry(t *testing.T, data []byte, expectedTexts ...string) *harness.Cluster {
	cluster := startClusterWithKeys(t, 5)
	cluster.Kill()
	appendToEveryLog(t, cluster, data)
	// This loop is the supervisor. The last members need restarted ones for a quorum.
	harness.WaitUntil(t, "every member has stopped at the entry", func() bool {
		for _, member := range cluster.Members {
			if !member.IsRunning() {
				startWithoutWaiting(t, member)
			}
			if paths, _ := filepath.Glob(filepath.Join(harness.FindStateDirectory(member), "quarantine*")); len(paths) > 0 {
				t.Fatalf("%s quarantined its data", member.Name)
			}
		}
		return !slices.ContainsFunc(cluster.Members, func(member *harness.Member) bool {
			return slices.ContainsFunc(expectedTexts, func(text string) bool { return cluster.CountInLog(member, text) == 0 })
		})
	})
	cluster.Kill()
	return cluster
}

func requireAcknowledgedKeys(t *testing.T, cluster *harness.Cluster) {
	for _, member := range cluster.Members {
		response, err := cluster.NewClient(member).Txn(harness.NewContext(t)).Then(clientv3.OpGet("key", clientv3.WithPrefix()), clientv3.OpPut("later", "")).Commit()
		harness.RequireNoError(t, err)
		if count := response.Responses[0].GetResponseRange().Count; count != acknowledgedKeyCount {
			t.Errorf("%s has %d keys, expected %d", member.Name, count, acknowledgedKeyCount)
		}
	}
}

func TestUnsupportedEntryStopsMembersUntilTheyAreUpgraded(t *testing.T) {
	t.Parallel()
	laterRelease := harness.BuildPatched(t, "later", "../../internal/kv/state/apply.go", applySignature, laterApply)
	data := encodeBatch(state.NewHashCheckCommand())
	data[0] = unsupportedVersion
	cluster := startClusterStoppedByEntry(t, data, "version 255", "start a later release")
	for _, member := range cluster.Members {
		member.Binary = laterRelease
	}
	cluster.StartMembers(cluster.Members...)
	requireAcknowledgedKeys(t, cluster)
}

func TestApplyErrorOnEveryMemberIsRecoveredByExport(t *testing.T) {
	t.Parallel()
	// The export must not have the put, which precedes the truncated command.
	put, truncated := state.NewPutCommand(&pb.PutRequest{Key: []byte("key of the failed entry")}), state.NewCompactCommand(1)[:1]
	cluster := startClusterStoppedByEntry(t, encodeBatch(put, truncated), "apply entry", "steadykv snapshot export")
	restoreAsAdvised(t, cluster, cluster.Members[0].ReadLogTail(1<<20))
	requireAcknowledgedKeys(t, cluster)
}

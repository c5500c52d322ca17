package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

const (
	// hostRecordPollInterval and one sync bound the time in which the record lacks a new configuration.
	hostRecordPollInterval = 10 * time.Millisecond
	// hostRecordRefreshInterval is the period at which a failed write is repeated, a change of the peer authorities is recorded, and a drill's record is overwritten.
	hostRecordRefreshInterval = time.Second
)

// hostRecords are the files with formation.HostRecord. A membership record is of the last member at some peer URLs, if
// that had peers or has replaced a cluster. A removal record is of a member that was removed.
//
// Each is in both of the directories: the second outlasts a reboot, and the first a container without a mount for the second.
type hostRecords struct {
	directories []string
	// membershipName is that of the record for this member's peer URLs.
	membershipName string
	// membershipMutex is held from the read of that record to its replacement.
	membershipMutex sync.Mutex
}

func newHostRecords(config *Config) *hostRecords {
	return &hostRecords{
		directories:    slices.Compact([]string{config.MarkerDirectory, cmp.Or(config.HostRecordDirectory, config.MarkerDirectory)}),
		membershipName: getMembershipRecordName(config.getOwnURLs()),
	}
}

func getMembershipRecordName(peerURLs []string) string {
	return fmt.Sprintf("membership-%016x", xxhash.Sum64(wire.AppendStrings(nil, slices.Sorted(slices.Values(peerURLs)))))
}

func getRemovalRecordName(clusterID, memberID uint64) string {
	return fmt.Sprintf("removal-%016x-%016x", clusterID, memberID)
}

// readRecord returns the first valid copy of name, and the paths of all.
func (h *hostRecords) readRecord(name string) (record formation.HostRecord, paths []string) {
	for _, directory := range h.directories {
		path := filepath.Join(directory, name)
		// updateHostRecords reports a directory that cannot be used.
		content, _ := storage.ReadHostRecord(path)
		decoded, err := formation.DecodeHostRecord(content)
		if err != nil {
			continue
		}
		if paths == nil {
			record = decoded
		}
		paths = append(paths, path)
	}
	return record, paths
}

// writeRecord deletes name if content is nil.
func (h *hostRecords) writeRecord(name string, content []byte) (err error) {
	for _, directory := range h.directories {
		err = errors.Join(err, storage.WriteHostRecord(filepath.Join(directory, name), content))
	}
	return err
}

// hasDeletedData reports whether the member that ran last at peerURLs on this host has no data of clusterID any more.
func (h *hostRecords) hasDeletedData(peerURLs []string, clusterID uint64) bool {
	record, _ := h.readRecord(getMembershipRecordName(peerURLs))
	if record.DataDirectory == "" {
		return false
	}
	return record.ClusterID != clusterID || storage.HasNoState(record.DataDirectory)
}

// readMembershipRecord returns the record for this member's peer URLs, and the paths of its copies.
func (h *hostRecords) readMembershipRecord() (formation.HostRecord, []string) {
	return h.readRecord(h.membershipName)
}

// newHostRecord describes this member with a commit index that its disk has.
func (m *Member) newHostRecord(status raft.Status) formation.HostRecord {
	// Without the path, an erased peer on this host waits for this member.
	directory, _ := filepath.Abs(m.config.DataDirectory)
	record := formation.HostRecord{Identity: *m.describeSelf(), DataDirectory: directory, Authorities: m.config.listPeerAuthorities()}
	record.CommitIndex, record.Position.Term = getDurableCommitIndex(status), status.Term
	return record
}

func getDurableCommitIndex(status raft.Status) uint64 {
	if status.DiskStatus != raft.DiskVerified || status.IsImporting {
		return 0
	}
	return min(status.CommitIndex, status.DurableIndex)
}

// updateHostRecords follows the configuration until ctx ends. No commit waits for it, and a failure only loses evidence.
func (n *node) updateHostRecords(ctx context.Context) error {
	records, failureLog := n.hostRecords, rate.Sometimes{First: 1}
	membershipName, removalName := records.membershipName, getRemovalRecordName(n.identity.ClusterID, n.identity.ID)
	writeRecord := func(name string, content []byte) error {
		err := records.writeRecord(name, content)
		if err != nil {
			failureLog.Do(func() {
				n.logger.Warn("cannot record the membership in --host-record-dir or --marker-dir, so a wipe of the data directory may go unnoticed", "error", err)
			})
		}
		return err
	}
	// The cluster may have gone back to directories from before a removal.
	_ = writeRecord(removalName, nil)
	written, _ := n.hostRecords.readMembershipRecord()
	var (
		configuration *raft.Configuration
		// neededIndex is at or above that of configuration.
		neededIndex uint64
		writeErr    error
	)
	for refreshedAt := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, hostRecordPollInterval) {
		status := n.replica.GetRaftStatus()
		// A copy with the original's flags must neither replace that one's record, nor pass for it at its next start.
		if _, hasStartedSessions := n.location.getLocation(); !hasStartedSessions && len(status.Configuration.Members) > 1 {
			continue
		}
		// A disk that may be an old copy must not erase the evidence against it.
		if written.ClusterID == n.identity.ClusterID && written.CommitIndex > 0 && getDurableCommitIndex(status) == 0 {
			continue
		}
		isDue := status.Configuration != configuration || written.CommitIndex < neededIndex && getDurableCommitIndex(status) >= neededIndex
		if time.Since(refreshedAt) > hostRecordRefreshInterval {
			refreshedAt = time.Now()
			isDue = isDue || writeErr != nil || !slices.Equal(written.Authorities, n.config.listPeerAuthorities()) || n.hasRecordOfDrill()
		}
		if !isDue {
			continue
		}
		if status.Configuration != configuration {
			configuration, neededIndex = status.Configuration, status.LastIndex
		}
		n.hostRecords.membershipMutex.Lock()
		previous, _ := n.hostRecords.readMembershipRecord()
		written = n.member.newHostRecord(status)
		written.KeepJoiners(previous, configuration)
		if written.CommitIndex > 0 {
			n.revisionClock.isCommitRenewed.Store(true)
		}
		var content []byte
		if len(n.config.getOwnURLs()) > 0 && (len(configuration.Members) > 1 || len(written.JoinerURLs) > 0 || len(written.Succession.Replaced) > 0) {
			content = formation.AppendHostRecord(nil, written)
		}
		writeErr = writeRecord(membershipName, content)
		n.hostRecords.membershipMutex.Unlock()
	}
	status := n.replica.GetRaftStatus()
	isRemoved := errors.Is(n.member.Err(), ErrRemoved) || status.IsRemoved
	if isRemoved {
		_ = writeRecord(removalName, formation.AppendHostRecord(nil, n.member.newHostRecord(status)))
	}
	if isRemoved || n.guard.hasYielded.Load() {
		_ = writeRecord(membershipName, nil)
	}
	return nil
}

// hasRecordOfDrill reports whether a restored member has written the record while this one runs at its peer URLs.
// It listens elsewhere, so it has replaced nothing, but its record would stop this member's next start.
func (n *node) hasRecordOfDrill() bool {
	record, _ := n.hostRecords.readMembershipRecord()
	return record.Replaces(*n.member.describeSelf())
}

// isRemovedPredecessor reports whether memberID ran on this host until another cluster than the present one removed it.
// A dialer that expects it has missed that removal, so it does not show that this member was erased.
func (m *Member) isRemovedPredecessor(clusterID, memberID uint64) bool {
	if own := m.identity.Load(); own != nil && own.ClusterID == clusterID {
		return false
	}
	record, _ := m.hostRecords.readRecord(getRemovalRecordName(clusterID, memberID))
	return record.IsFormed
}

// markRolledBackDisk makes restored stale if the host record shows that the directory is from before its cluster grew.
func (m *Member) markRolledBackDisk(store *storage.Storage, identity formation.Identity, restored *raft.Restored) error {
	end := findLogEnd(identity.Position.Configuration, restored)
	record, _ := m.hostRecords.readMembershipRecord()
	if record.ClusterID == identity.ClusterID {
		m.guard.recordedMembership.Store(record.Position.Configuration)
	}
	if !record.ShowsRollback(identity, end.Configuration, end.Index) {
		return nil
	}
	reason := fmt.Sprintf("the data directory is a copy from before its cluster grew: its log ends at index %d, but this machine had committed %d; start %s, from which it catches up",
		end.Index, record.CommitIndex, formatPeers(m.config.listOthers(record.ListPeers())))
	m.config.Logger.Warn("waiting for a leader", "reason", reason)
	m.guard.rollbackWait.Store(&reason)
	restored.DiskStatus = raft.DiskStale
	return store.WriteInitialStatus(restored)
}

// findLogEnd returns the last index of restored, and the configuration there. first is the one before any entry.
func findLogEnd(first *raft.Configuration, restored *raft.Restored) raft.Position {
	end := raft.Position{Index: restored.Applied.Index, Configuration: cmp.Or(restored.Applied.Configuration, first)}
	for _, entry := range restored.Entries {
		if entry.Index <= end.Index {
			continue
		}
		end.Index = entry.Index
		if entry.Type == raft.EntryConfiguration {
			// The core reports an entry that does not decode.
			configuration, _ := raft.DecodeConfiguration(entry.Data)
			end.Configuration = cmp.Or(configuration, end.Configuration)
		}
	}
	return end
}

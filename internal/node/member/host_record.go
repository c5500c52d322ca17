package member

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/base/wire"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
)

// Host records are files in the marker directory, so they outlast a wipe of the data directory, but not a reboot.
// A membership record has the description of the last member at some peer URLs, if it had peers. A removal
// record has the description of a member that was removed.

func (m *Member) getMembershipRecordPath() string {
	digest := xxhash.Sum64(wire.AppendStrings(nil, slices.Sorted(slices.Values(m.getOwnURLs()))))
	return filepath.Join(m.config.MarkerDirectory, fmt.Sprintf("membership-%016x", digest))
}

func (m *Member) getRemovalRecordPath(clusterID, memberID uint64) string {
	return filepath.Join(m.config.MarkerDirectory, fmt.Sprintf("removal-%016x-%016x", clusterID, memberID))
}

// readHostRecord returns an identity that is not formed if path has no valid record.
func (m *Member) readHostRecord(path string) formation.Identity {
	// Status reports a marker directory that cannot be used.
	content, _ := storage.ReadHostRecord(path)
	identity, _ := formation.DecodeDescription(content)
	return identity
}

// updateHostRecords follows the configuration until ctx ends. A failure only loses evidence, as a reboot does.
func (n *node) updateHostRecords(ctx context.Context) error {
	failureLog := rate.Sometimes{First: 1}
	writeRecord := func(path string, exists bool) {
		var content []byte
		if exists {
			content = n.describeIdentity()
		}
		if err := storage.WriteHostRecord(path, content); err != nil {
			failureLog.Do(func() { n.logger.Warn("cannot record the membership in --marker-dir", "error", err) })
		}
	}
	// The cluster may have gone back to directories from before a removal.
	writeRecord(n.getRemovalRecordPath(n.identity.ClusterID, n.identity.ID), false)
	for recorded := (*raft.Configuration)(nil); ctx.Err() == nil; _ = wait.Sleep(ctx, housekeepingInterval) {
		if current := n.replica.GetRaftStatus().Configuration; current != recorded {
			recorded = current
			writeRecord(n.getMembershipRecordPath(), len(current.Members) > 1 && len(n.getOwnURLs()) > 0)
		}
	}
	if errors.Is(n.Err(), ErrRemoved) || n.replica.GetRaftStatus().IsRemoved {
		writeRecord(n.getRemovalRecordPath(n.identity.ClusterID, n.identity.ID), true)
		writeRecord(n.getMembershipRecordPath(), false)
	}
	return nil
}

// isRemovedPredecessor reports whether memberID ran on this host until another cluster than the present one removed it.
// A dialer that expects it has missed that removal, so it does not show that this member was wiped.
func (m *Member) isRemovedPredecessor(clusterID, memberID uint64) bool {
	own := m.identity.Load()
	return (own == nil || own.ClusterID != clusterID) && m.readHostRecord(m.getRemovalRecordPath(clusterID, memberID)).IsFormed
}

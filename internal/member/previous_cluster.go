package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"steadykv/internal/raft"
	"steadykv/internal/replica"
	"steadykv/internal/transport"
	"steadykv/internal/vfs"
)

// previousClusterName is a file in the data directory that prevents every start.
// Its text is the ID of the cluster to which the member belonged before it was wiped.
const previousClusterName = "previous-cluster"

// mayBeWipedFounder reports whether this cluster may exist only because a member whose
// --initial-cluster names only itself lost its directory. A restore or a second member
// shows that an operator intended the cluster, and then no other cluster can stop it.
func (n *node) mayBeWipedFounder() bool {
	status := n.replica.GetRaftStatus()
	// A stale disk may lack the entries that added members.
	wasAlwaysAlone := status.DiskStatus != raft.DiskStale && len(status.Configuration.Members) == 1 && len(status.Configuration.RemovedIDs) == 0
	return wasAlwaysAlone && n.identity.IsFounder() && n.identity.StateDigest == 0
}

// checkPreviousCluster fails on the evidence of an earlier process, or of a dial while this one started.
func (n *node) checkPreviousCluster() error {
	content, err := vfs.ReadFile(n.config.FS, n.getPreviousClusterPath())
	if err == nil {
		return n.newPreviousClusterError(strings.TrimSpace(string(content)))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for range len(n.transport.ForeignDials()) {
		if err := n.checkForeignDial(<-n.transport.ForeignDials()); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) detectPreviousCluster(ctx context.Context) error {
	for {
		select {
		case dial := <-n.transport.ForeignDials():
			if err := n.checkForeignDial(dial); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// checkForeignDial stops a wiped founder. A founder's ID is a hash of its peer URLs
// and --initial-cluster-token, so its previous cluster expects this very ID.
func (n *node) checkForeignDial(dial transport.ForeignDial) error {
	if dial.ClusterID == n.identity.ClusterID || dial.ExpectedID != n.identity.ID || !n.mayBeWipedFounder() {
		return nil
	}
	clusterID := replica.FormatID(dial.ClusterID)
	cause := n.newPreviousClusterError(clusterID)
	// Serving ends now, however slow the disk is.
	n.cancel(cause)
	if err := vfs.ReplaceFile(n.config.FS, n.getPreviousClusterPath(), []byte(clusterID+"\n")); err != nil {
		n.logger.Error("cannot record the previous cluster; after a restart this member serves until that cluster dials again", "error", err)
	}
	return cause
}

func (n *node) getPreviousClusterPath() string {
	return filepath.Join(n.config.DataDirectory, previousClusterName)
}

func (n *node) newPreviousClusterError(clusterID string) error {
	return fmt.Errorf("this member formed the new cluster %x from an empty data directory, but cluster %s has it as a member; "+
		"to rejoin that cluster, move %q away and list its members in --initial-cluster with --initial-cluster-state=existing; "+
		"to keep the new cluster, stop those members and delete %q",
		n.identity.ClusterID, clusterID, n.config.DataDirectory, n.getPreviousClusterPath())
}

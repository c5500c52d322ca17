package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/storage"
)

// identifyDialer returns the dialer's identity if the member that it expects has this member's name.
func (m *Member) identifyDialer(dial transport.MismatchedDial) (dialer formation.Identity, isExpected bool) {
	dialer, err := formation.DecodeDescription(dial.Description)
	return dialer, err == nil && dialer.Expects(dial.ExpectedID, m.config.Name)
}

// takeDialers returns the identities of the members that have dialed a member which is not formed
// yet. The error describes a cluster that expects its very ID, so that it must not form another.
func (m *Member) takeDialers(own formation.Identity) (dialers []formation.Identity, expectation error) {
	for range len(m.transport.MismatchedDials()) {
		dial := <-m.transport.MismatchedDials()
		// The record of the removal can be newer than the dial.
		if m.isRemovedPredecessor(dial.ClusterID, dial.ExpectedID) {
			continue
		}
		if dialer, isExpected := m.identifyDialer(dial); isExpected {
			dialers = append(dialers, dialer)
		}
		if dial.ExpectedID == own.ID {
			expectation = fmt.Errorf("member %x of cluster %x expects this member; list it in --initial-cluster to rejoin, or stop it", dial.DialerID, dial.ClusterID)
		}
	}
	return dialers, expectation
}

// checkPreviousCluster fails on the evidence of an earlier process, or of a dial while this one started.
func (n *node) checkPreviousCluster() error {
	var content []byte
	err := n.storage.AccessFile(storage.PreviousClusterName, func(path string) (err error) {
		content, err = vfs.ReadFile(n.config.FS, path)
		return err
	})
	if err == nil {
		return n.newPreviousClusterError(strings.TrimSpace(string(content)))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	dialerIDs := map[uint64]bool{}
	for range len(n.transport.MismatchedDials()) {
		if err := n.checkMismatchedDial(<-n.transport.MismatchedDials(), dialerIDs); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) detectPreviousCluster(ctx context.Context) error {
	dialerIDs := map[uint64]bool{}
	for {
		select {
		case dial := <-n.transport.MismatchedDials():
			if err := n.checkMismatchedDial(dial, dialerIDs); err != nil {
				return err
			}
			n.location.confirmLocation()
		case <-ctx.Done():
			return nil
		}
	}
}

// checkMismatchedDial stops an erased initial member, an outdated single voter, and a member on another
// machine's directory. dialerIDs collects the members of a previous cluster.
func (n *node) checkMismatchedDial(dial transport.MismatchedDial, dialerIDs map[uint64]bool) error {
	dialer, hasName := n.member.identifyDialer(dial)
	n.location.recordDial(dialer, dial.ExpectedID)
	if dial.ClusterID == n.identity.ClusterID && n.transport.IsDeferred(dial.DialerID) {
		return n.checkDeferredDial(dial)
	}
	if err := (overrideGuard{n}).checkDialOfPredecessor(dialer); err != nil {
		return err
	}
	status := n.replica.GetRaftStatus()
	directory := n.describeDirectory(status)
	// A dialer with the ID of a member of this cluster has the wrong directory itself.
	if directory.KnowsMember(dial.DialerID) {
		return nil
	}
	if dial.ClusterID == n.identity.ClusterID {
		if n.canElectItself(status) {
			return n.checkUnknownDialer(dial, directory)
		}
		return nil
	}
	if hasName && directory.HasOtherAddress() && n.identity.Name != n.config.Name {
		return fmt.Errorf("data directory %q belongs to cluster %x, but cluster %x has a member with this name and peer URL; "+
			"use this member's own directory, or an empty one", n.config.DataDirectory, n.identity.ClusterID, dial.ClusterID)
	}
	// A stale disk may lack the entries that added members.
	mayBeErased := status.DiskStatus != raft.DiskStale && directory.MayBeOfErasedInitialMember() && !n.member.describeSelf().HasServedSinceBefore(dialer)
	if !mayBeErased || !dialer.IsFormerClusterOf(n.config.describeInitialMember(n.config.InitialCluster), n.identity.ID, dial.ExpectedID) {
		return nil
	}
	// One forgotten machine must not stop a cluster of three or more.
	dialerIDs[dial.DialerID] = true
	if 2*len(dialerIDs) < len(status.Configuration.Members) {
		return nil
	}
	clusterID := replica.FormatID(dial.ClusterID)
	cause := n.newPreviousClusterError(clusterID)
	// Serving ends now, however slow the disk is.
	n.cancel(cause)
	writeFile := func(path string) error { return vfs.ReplaceFile(n.config.FS, path, []byte(clusterID+"\n")) }
	if err := n.storage.AccessFile(storage.PreviousClusterName, writeFile); err != nil {
		n.logger.Error("cannot record the previous cluster; after a restart this member serves until that cluster dials again", "error", err)
	}
	return cause
}

func (n *node) newPreviousClusterError(clusterID string) error {
	return fmt.Errorf("this member formed the new cluster %x from an empty data directory, but cluster %s has it as a member; "+
		"to rejoin that cluster, move %q away and list its members in --initial-cluster with --initial-cluster-state=existing; "+
		"to keep the new cluster, stop those members and delete %q",
		n.identity.ClusterID, clusterID, n.config.DataDirectory, n.storage.GetFilePath(storage.PreviousClusterName))
}

package formation

import (
	"fmt"

	"steadykv.example/steadykv/internal/consensus/raft"
)

// --force-new-cluster restores a member from its own state, as a cluster of one. The rules of a restore
// apply to it (replacement.go), and before it forms also these:
//
//	Another member of the earlier cluster   The forced member
//	runs a later, restored cluster          stops
//	is about to form one                    waits
//	runs with a later log, by term first    waits
//	is loading or paused                    waits
//
// Each forced member answers queries before it sends any. So of two that reach each other, at most one forms a cluster.

// ForcedState describes the state from which --force-new-cluster made a directory. It is zero for any other.
type ForcedState struct {
	ClusterID uint64
	LogEnd    raft.LogEnd
	// WriteEnd is LogEnd without trailing recovery entries.
	WriteEnd raft.LogEnd
}

// NewForcedState describes a member of the cluster with clusterID whose log ends at position.
func NewForcedState(clusterID uint64, position raft.Position) ForcedState {
	logEnd := raft.LogEnd{Index: position.Index, Term: position.Term}
	return ForcedState{ClusterID: clusterID, LogEnd: logEnd, WriteEnd: logEnd.TrimRecoveryEntries(position.Configuration)}
}

// selectLogEnds returns the ends by which the log in answer is compared with the forced member's.
// A recovery entry has a high term and no write, so it must not hide the writes of the other log. But if it was
// committed, it has committed the entries before it. So if the logs may have diverged, the later end by either order counts.
func (f ForcedState) selectLogEnds(response Identity) (other, own raft.LogEnd) {
	if !response.StopsIfReplaced {
		// Release 0.4.0 reports no term.
		return raft.LogEnd{Index: response.Position.Index, Term: f.LogEnd.Term}, f.LogEnd
	}
	writeEnd := response.WriteEnd.TrimRecoveryEntries(response.Position.Configuration)
	if writeEnd.Term >= f.WriteEnd.Term {
		return writeEnd, f.WriteEnd
	}
	return response.WriteEnd, f.LogEnd
}

// CheckRemainingMember returns an error if answer, from another member of the earlier cluster, forbids the
// forced member to form its cluster. Unless isFinal, that lasts only while the other member runs.
func (f ForcedState) CheckRemainingMember(response Identity) (isFinal bool, err error) {
	logEnd, ownEnd := f.selectLogEnds(response)
	switch isEarlier := response.IsFormed && response.ClusterID == f.ClusterID; {
	case f.ClusterID == 0:
		return false, nil
	case isEarlier && logEnd.Compare(ownEnd) > 0:
		return false, fmt.Errorf("the log of member %q ends at term %d and index %d, and this one's at term %d and index %d; stop this member and start that one with "+
			"--force-new-cluster, or stop that one, which loses the writes that only it has", response.Name, logEnd.Term, logEnd.Index, ownEnd.Term, ownEnd.Index)
	case isEarlier || response.StateDigest == 0:
		return false, nil
	case response.IsFormed:
		return true, fmt.Errorf("it was started with --force-new-cluster, but member %q already runs the new cluster %x; "+
			"to join that cluster, empty the directory and add this machine with `etcdctl member add`", response.Name, response.ClusterID)
	}
	return false, fmt.Errorf("member %q is about to form a new cluster too; stop all but one of the members with --force-new-cluster", response.Name)
}

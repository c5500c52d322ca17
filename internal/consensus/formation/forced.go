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
//
// Each forced member answers queries before it sends any. So of two that reach each other, at most one forms a cluster.

// ForcedState describes the state from which --force-new-cluster made a directory. It is zero for any other.
type ForcedState struct {
	ClusterID uint64
	LogEnd    raft.LogEnd
}

// CheckSurvivor returns an error if answer, from another member of the earlier cluster, forbids the
// forced member to form its cluster. Unless isFinal, that lasts only while the other member runs.
func (f ForcedState) CheckSurvivor(answer Identity) (isFinal bool, err error) {
	logEnd := answer.WriteEnd
	if !answer.StopsIfReplaced {
		// Release 0.4.0 reports no term.
		logEnd = raft.LogEnd{Index: answer.Position.Index, Term: f.LogEnd.Term}
	}
	switch isEarlier := answer.IsFormed && answer.ClusterID == f.ClusterID; {
	case f.ClusterID == 0:
		return false, nil
	case isEarlier && logEnd.Compare(f.LogEnd) > 0:
		return false, fmt.Errorf("the log of member %q ends at term %d and index %d, and this one's at term %d and index %d; stop this member and start that one with "+
			"--force-new-cluster, or stop that one, which loses the writes that only it has", answer.Name, logEnd.Term, logEnd.Index, f.LogEnd.Term, f.LogEnd.Index)
	case isEarlier || answer.StateDigest == 0:
		return false, nil
	case answer.IsFormed:
		return true, fmt.Errorf("it was started with --force-new-cluster, but member %q already runs the new cluster %x; "+
			"to join that cluster, empty the directory and add this machine with `etcdctl member add`", answer.Name, answer.ClusterID)
	}
	return false, fmt.Errorf("member %q is about to form a new cluster too; stop all but one of the members with --force-new-cluster", answer.Name)
}

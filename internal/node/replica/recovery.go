package replica

import (
	"errors"
	"fmt"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/kv/auth"
)

// loggedAuth caches the auth state that results from the whole log. It outlasts applied entries that do not change auth.
type loggedAuth struct {
	state, appliedState *auth.State
	term, lastIndex     uint64
}

// GetLoggedAuth returns the auth state after all entries of the log. Without a leader
// it is newer than the applied one, because a restart can lose the commit index.
func (r *Replica) GetLoggedAuth() *auth.State {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getLoggedAuth()
}

func (r *Replica) getLoggedAuth() *auth.State {
	current := loggedAuth{r.loggedAuth.state, r.config.Machine.Auth(), r.status.Term, r.status.LastIndex}
	if current.state == nil || current != r.loggedAuth {
		current.state = r.config.Machine.PreviewAuth(r.core.GetEntriesAfter(r.config.Machine.Applied().Index))
		r.loggedAuth = current
	}
	return current.state
}

// updateAccessDigest tells the core which credentials authorize AcceptDisksForLog on this member.
func (r *Replica) updateAccessDigest() {
	current, digest := r.config.Machine.Auth(), uint64(0)
	if r.status.Leader == 0 || r.status.Recovery.NeedsOperator() {
		current = r.getLoggedAuth()
	}
	if current.IsEnabled() {
		digest = current.WithoutTokenKey().Hash() | 1
	}
	r.core.SetAccessDigest(digest)
}

// AcceptDisksForLog is the operator's command, which the caller has authorized with GetLoggedAuth.
// The accepted disks elect no log that ends before minLog. After an error nothing has changed.
func (r *Replica) AcceptDisksForLog(minLog raft.LogEnd) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.status.Recovery.NeedsOperator() {
		return nil
	}
	if r.status.LastIndex == 0 && r.status.DiskStatus == raft.DiskStale {
		return errors.New("this member has no data and cannot check credentials; send the command to a member with data")
	}
	r.updateAccessDigest()
	if r.core.FindNewerCredentials() != 0 {
		return fmt.Errorf("member %s has a longer log with other users or passwords; send the command to it", FormatID(r.core.FindNewerCredentials()))
	}
	for _, id := range r.core.ListUnreportedVoters() {
		if peer, isKnown := r.monitor.GetPeer(r.now, id); isKnown && peer.IsReachable && r.status.Leader == 0 {
			return fmt.Errorf("member %s is running, but has not reported its log; repair its disk and its peer links", FormatID(id))
		}
	}
	r.core.AcceptDisksForLog(minLog)
	return nil
}

// ListUnreportedVoters is raft.Core.ListUnreportedVoters.
func (r *Replica) ListUnreportedVoters() []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.ListUnreportedVoters()
}

// IsAbandoned is raft.Core.IsAbandoned.
func (r *Replica) IsAbandoned(entry raft.LogEnd) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.IsAbandoned(entry)
}

// ListImportRecoveries is raft.Core.ListImportRecoveries.
func (r *Replica) ListImportRecoveries() []raft.RecoveryEntry {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.ListImportRecoveries()
}

package replica

import (
	"log/slog"
	"sync/atomic"
	"time"

	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/apply"
)

// stepState is what a Replica shares with its parts. Only the Replica writes it, except that a part may set resendsAll.
type stepState struct {
	// config, id and logger do not change.
	config               Config
	id                   uint64
	logger               *slog.Logger
	hasCommittedVersion4 atomic.Bool

	// Replica.mutex guards the fields below.

	// status is the core's as of the last refreshStatus.
	status raft.Status
	// applied is the applier's progress as of the last absorbApplied. leaseDeadlines has its lease changes.
	applied apply.Progress
	// peers is the membership that the network and the monitor have.
	peers *raft.Configuration
	// now is the time of the current or last Step. runningTime is the same
	// without the periods in which the process did not run.
	now, runningTime time.Duration
	leaderChangedAt  time.Duration
	// resendsAll is set when requests that were sent to the leader may be lost. Step clears it.
	resendsAll bool
	steal      stealMeter
}

func (s *stepState) isFed() bool { return s.status.FeedConfiguration != nil }

// getUpstream returns the member that takes this one's proposals, reads and renewals: its source or the leader. It is 0 without a leader.
func (s *stepState) getUpstream() uint64 {
	if s.status.FeedSource != 0 && s.status.Leader != 0 {
		return s.status.FeedSource
	}
	return s.status.Leader
}

func (s *stepState) isLeader() bool { return s.status.Role == raft.RoleLeader }

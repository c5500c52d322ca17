package member

import (
	"fmt"
	"time"
)

// backlogInterval is the period over which a lagging member's rate is measured.
const backlogInterval = 2 * time.Second

// backlogSample is the position of this member and of its most advanced peer.
type backlogSample struct {
	time                   time.Duration
	revision, peerRevision int64
	logBytes               int64
}

// observeBacklog explains in the status why a member that follows the log lags.
func (n *node) observeBacklog(previous backlogSample) backlogSample {
	now := n.getTime()
	if now-previous.time < backlogInterval {
		return previous
	}
	status := n.replica.GetStatus()
	current := backlogSample{time: now, revision: n.machine.Store().Revision(), logBytes: n.machine.Store().Stats().AppliedBytes}
	for _, peer := range status.Members {
		current.peerRevision = max(current.peerRevision, peer.Report.Revision)
	}
	description := ""
	if status.Lag >= backlogInterval/2 && !status.Raft.IsImporting && previous.time != 0 {
		description = describeBacklog(previous, current)
	}
	n.catchUp.backlog.Store(&description)
	return current
}

func describeBacklog(previous, current backlogSample) string {
	seconds := (current.time - previous.time).Seconds()
	rate, peerRate := float64(current.revision-previous.revision)/seconds, float64(current.peerRevision-previous.peerRevision)/seconds
	megabytesPerSecond := float64(current.logBytes-previous.logBytes) / seconds / 1e6
	text := fmt.Sprintf("following the log at %.1f MB/s, %d revisions behind", megabytesPerSecond, current.peerRevision-current.revision)
	switch {
	case rate <= 0:
		return text + "; cannot catch up: no entry arrives or can be stored"
	case rate <= peerRate:
		return text + fmt.Sprintf("; cannot catch up: the link or this member is slower than the write rate of %.1f MB/s", megabytesPerSecond*peerRate/rate)
	}
	return text
}

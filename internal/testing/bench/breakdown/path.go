package breakdown

import (
	"cmp"
	"math"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/timeline"
)

// Write is a sampled write as the generator saw it. Its times are Unix nanoseconds.
type Write struct {
	Revision                        int64
	ScheduledAt, SentAt, ReceivedAt int64
}

// WatchEvent is the receipt of the event of a sampled write.
type WatchEvent struct{ Revision, ReceivedAt int64 }

// The activities into which the phases are grouped.
const (
	computing    = "computing"
	sending      = "sending"
	onDisk       = "disk"
	awaitingDisk = "waiting for a sync"
	awaitingCPU  = "waiting for a processor"
	batching     = "waiting for a batch"
)

// phases divide the critical path of a write. That leads through the member whose sync completed the majority.
var phases = [...]struct{ name, activity string }{
	{"Generator's lag", batching},
	{"Client's send to member's read", batching},
	{"Read to handler", awaitingCPU},
	{"Admission and encoding", computing},
	{"Proposer's batch", batching},
	{"Forwarding, to the leader's append", batching},
	{"Replication", sending},
	{"Sync in progress", awaitingDisk},
	{"Write and sync", onDisk},
	{"Acknowledgement", sending},
	{"Commit notice", sending},
	{"Applier's queue", awaitingCPU},
	{"Apply", computing},
	{"Result to handler", awaitingCPU},
	{"Response, to the client's read", sending},
}

// stages are what each member does with an entry.
var stages = [...]struct {
	name     string
	getEvent func(*entryEvents) timeline.Event
}{
	{"Appended", func(e *entryEvents) timeline.Event { return e.appended }},
	{"Synced", func(e *entryEvents) timeline.Event { return e.synced }},
	{"Knows the commit", func(e *entryEvents) timeline.Event { return e.committed }},
	{"Applied", func(e *entryEvents) timeline.Event { return e.applied }},
	{"Dispatched to watches", func(e *entryEvents) timeline.Event { return e.dispatched }},
}

// writePath is a write that is joined with the members' timelines.
type writePath struct {
	durations [len(phases)]time.Duration
	total     time.Duration
	// members is in the order of the timelines.
	members []entryEvents
	// appendedAt and committedAt are the leader's.
	appendedAt, committedAt int64
}

// getEnd returns when event ended, which is never for one that was not recorded.
func getEnd(event timeline.Event) int64 {
	if event.End == 0 {
		return math.MaxInt64
	}
	return event.End
}

// rankMembers returns the indexes of members in ascending order of getValue.
func rankMembers(members []entryEvents, getValue func(*entryEvents) int64) []int {
	order := make([]int, len(members))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getValue(&members[a]), getValue(&members[b])) })
	return order
}

// tracePath returns false if a timeline lacks a part of the critical path.
func tracePath(write Write, members []*memberTimeline) (path writePath, isComplete bool) {
	proposerIndex := slices.IndexFunc(members, func(m *memberTimeline) bool { return m.proposedCalls[write.Revision].End != 0 })
	if proposerIndex < 0 {
		return path, false
	}
	proposer := members[proposerIndex]
	applied := findFirst(proposer.applications, getRevision, write.Revision)
	path.appendedAt, path.committedAt = math.MaxInt64, math.MaxInt64
	for _, member := range members {
		events := member.findEntryEvents(applied.Index, write.Revision)
		path.members = append(path.members, events)
		path.appendedAt = min(path.appendedAt, getEnd(events.appended))
		path.committedAt = min(path.committedAt, getEnd(events.committed))
	}
	decider := path.members[rankMembers(path.members, func(e *entryEvents) int64 { return getEnd(e.synced) })[len(members)/2]]
	queued, proposed := proposer.queuedCalls[write.Revision], proposer.proposedCalls[write.Revision]
	ends := [len(phases)]int64{
		write.SentAt, queued.Start, queued.End, proposed.Start, proposer.sentTimes[applied.ID], path.appendedAt,
		decider.appended.End, decider.synced.Start, decider.synced.End, path.committedAt, path.members[proposerIndex].committed.End,
		applied.Start, applied.End, proposed.End, write.ReceivedAt,
	}
	if slices.Contains(ends[:], 0) {
		return path, false
	}
	// Stages overlap: the applier, for example, wakes the handler before it records its own end. No phase ends after the next.
	for index := len(ends) - 2; index >= 0; index-- {
		ends[index] = min(ends[index], ends[index+1])
	}
	start := min(write.ScheduledAt, ends[0])
	for index, end := range ends {
		path.durations[index] = time.Duration(end - start)
		path.total += path.durations[index]
		start = end
	}
	return path, true
}

// getMajorityDuration returns the least time from getStart to the end of the sync that a majority of the members does not exceed.
func (p *writePath) getMajorityDuration(getStart func(*entryEvents) int64) time.Duration {
	getDuration := func(e *entryEvents) int64 { return getEnd(e.synced) - getStart(e) }
	return time.Duration(getDuration(&p.members[rankMembers(p.members, getDuration)[len(p.members)/2]]))
}

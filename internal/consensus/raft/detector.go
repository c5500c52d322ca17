package raft

import "time"

const (
	// gapFactor is the ratio of the silence timeout to the longest recent gap.
	gapFactor = 3
	// gapWindowTimeouts is for how many election timeouts a gap counts at least, and half of how many at most.
	gapWindowTimeouts = 15
	// mistakeWindowTimeouts is the same for a silence that outlasted the timeout, although the leader was alive.
	mistakeWindowTimeouts = 1500
	// MaxInactivityTimeouts bounds the silence timeout, in election timeouts. By default that is etcd's timeout.
	// The bound does not rise with a longer election timeout until that exceeds it.
	MaxInactivityTimeouts = 5
)

// connectedClock advances only while messages arrive from some peer. A member that hears
// nobody, because it is paused or its links are down, learns nothing about any one peer.
type connectedClock struct {
	// maxStep is the most that the interval between two messages adds to now.
	maxStep time.Duration
	now     time.Duration
	// contactTime is the latest message's, on timing.clock.
	contactTime time.Duration
}

func (c *connectedClock) observeContact(clock time.Duration) {
	c.now, c.contactTime = c.now+min(clock-c.contactTime, c.maxStep), clock
}

// windowedMax is the maximum of the samples of the last one to two windows.
type windowedMax struct {
	window, windowStart time.Duration
	current, previous   time.Duration
}

func (w *windowedMax) add(clock, sample time.Duration) {
	if age := clock - w.windowStart; age >= 2*w.window {
		w.windowStart, w.current, w.previous = clock, 0, 0
	} else if age >= w.window {
		w.windowStart, w.current, w.previous = w.windowStart+w.window, 0, w.current
	}
	w.current = max(w.current, sample)
}

func (w *windowedMax) get(clock time.Duration) time.Duration {
	w.add(clock, 0)
	return max(w.current, w.previous)
}

// suspicion is a leader's process that timed out, and when it last ran, on the connectedClock.
type suspicion struct {
	incarnation uint64
	aliveTime   time.Duration
}

// failureDetector measures the silence of the latest leader's process, and derives a
// timeout from its earlier silences. See journal/election-timing.md.
type failureDetector struct {
	minTimeout, maxTimeout, electionTimeout time.Duration
	connected                               connectedClock

	leaderIncarnation uint64
	// leadingTime is when that process was last known to lead, and aliveTime to run. Both are on connected.
	leadingTime, aliveTime time.Duration
	suspect                suspicion
	// Each of these holds the timeouts that one kind of event calls for.
	gaps, mistakes, elections windowedMax
}

func newFailureDetector(config *Config, clock time.Duration) failureDetector {
	recent := windowedMax{window: gapWindowTimeouts * config.ElectionTimeout}
	return failureDetector{
		minTimeout: config.MinInactivityTimeout, electionTimeout: config.ElectionTimeout,
		maxTimeout: max(config.ElectionTimeout, MaxInactivityTimeouts*config.getMarginUnit()),
		// A shorter heartbeat interval does not make the probes more frequent.
		connected: connectedClock{maxStep: max(config.HeartbeatInterval, defaultHeartbeatInterval) * 3 / 4, now: clock, contactTime: clock},
		gaps:      recent, elections: recent, mistakes: windowedMax{window: mistakeWindowTimeouts * config.ElectionTimeout},
	}
}

func (d *failureDetector) getInactivity() time.Duration { return d.connected.now - d.leadingTime }

func (d *failureDetector) getTimeout(clock time.Duration) time.Duration {
	return min(max(d.minTimeout, d.gaps.get(clock), d.mistakes.get(clock), d.elections.get(clock)), d.maxTimeout)
}

// observeContact takes any message from any peer.
func (d *failureDetector) observeContact(clock time.Duration) {
	d.observeGap(clock, clock-d.connected.contactTime)
	d.connected.observeContact(clock)
}

// observeGap takes a silence of the leader or of all peers, or a pause of this process. Its cause may affect the leader next.
func (d *failureDetector) observeGap(clock, gap time.Duration) {
	if gap > d.minTimeout/gapFactor {
		d.gaps.add(clock, gapFactor*min(gap, d.electionTimeout/gapFactor))
	}
}

// observeElection backs off: a leader whose gaps are unknown gets half an election
// timeout, and twice as much after each further election in quick succession.
func (d *failureDetector) observeElection(clock time.Duration) {
	d.elections.add(clock, min(max(d.electionTimeout/2, 2*d.elections.get(clock)), d.maxTimeout))
}

// observeLeader takes a message that only a leader sends.
func (d *failureDetector) observeLeader(clock time.Duration, incarnation uint64) {
	if incarnation != d.leaderIncarnation {
		d.leaderIncarnation, d.aliveTime = incarnation, d.connected.now
	}
	d.observeProcess(clock, incarnation, true)
}

// abandonLeader records that this member no longer follows the leader. If that is
// for its silence and it turns out to be alive, the timeout was too short.
func (d *failureDetector) abandonLeader() {
	if d.connected.now-d.aliveTime > d.minTimeout/2 {
		d.suspect = suspicion{d.leaderIncarnation, d.aliveTime}
	}
}

// observeProcess records that the process with incarnation runs.
func (d *failureDetector) observeProcess(clock time.Duration, incarnation uint64, isLeading bool) {
	if incarnation == d.suspect.incarnation {
		// No permitted timeout would have outlasted a longer silence.
		if inactivity := d.connected.now - d.suspect.aliveTime; inactivity < d.maxTimeout {
			d.mistakes.add(clock, inactivity*3/2)
		}
		d.suspect = suspicion{}
	}
	if incarnation != d.leaderIncarnation {
		return
	}
	d.observeGap(clock, d.connected.now-d.aliveTime)
	d.aliveTime = d.connected.now
	if isLeading {
		d.leadingTime = d.connected.now
	}
}

# Election timing

## Problem

One fixed timeout of 200-300 ms served four purposes, and was wrong for each. The simulator's scenarios in
`internal/testing/sim/election_test.go` showed, with three and with five members:

| Case | Before |
|---|---|
| Round trips of 600 ms or 2 s, on all links or to the voters that a quorum needs | No commit: check-quorum deposed the leader, and each poll discarded the answers to the last |
| A sudden round trip of 250 ms on all links | A leader change |
| An outage of all links for 0.5 s or 1.5 s, every 3 s | An election each time |
| A dead or frozen leader on a LAN | Over 200 ms without a commit |

Earlier tests missed this: the simulator delayed the links of one member at a time, by at most 150 ms each way, and
checked liveness only after a majority had healed. No check counted elections.

## Model

1. **Silence counts only on a connected clock**, which advances by at most 15 ms for each message or probe from any
   peer. A member that is paused or cut off learns nothing about the leader. The same clock serves the follower's
   timeout, stickiness and check-quorum, so a pre-vote succeeds only if a quorum heard each other and not the leader.
   No message changed, so it works beside 0.2.0, whose members merely refuse pre-votes for 150 ms.
2. **The silence timeout is the largest of** 70 ms; three times the longest gap of the last 3-6 s, up to 200 ms; 100 ms
   after an election, doubled by each further one in that window; and for 5-10 minutes, 1.5 times a silence after which
   the same process turned out to be alive. Its limit is etcd's 1 s. A restart or a longer hang teaches nothing, so real
   failures do not slow the next failover.
3. **Timeouts that await answers add two round trips**, which the probes measure. They are added when the timer is
   checked, because the first sample after a pause is as long as the pause.
4. **A leader that hears nobody keeps its term for 2 s**, but stops sending after 250 ms. If only its receiving side is
   broken, the followers thus replace it.

## Options

Simulated, one seed, three and five members:

| Option | Result |
|---|---|
| Fixed 200-300 ms | The table above |
| Fixed 70 ms on the local clock | An election after an outage of all links in 1 of 6 scenarios, and the failures of the next row |
| Fixed 70 ms on the connected clock | No lease expired in 20 s while each leader paused for 150 of every 200 ms. Pauses of 35, 70, 140 and 140 ms caused 2 elections |
| Adaptive, on the connected clock (chosen) | None of these. Commit gap at a survivor: 65-100 ms in 160 failovers of 20 seeds |

The two middle rows are one-line changes: `getTimeout` returns `minTimeout`, and the silence is `clock-leaderContactTime`.

The cost: the first pause of over 70 ms of a leader that had no long gap in the last seconds, and that reports no CPU
congestion, causes an election. At that moment nothing distinguishes it from a frozen leader.

## Real processes

`steadykv-bench faults --scale 0.05`, five members on one heavily loaded machine, syncs of 2 ms: the commit gap was 86, 86,
90 and 107 ms after SIGKILL, and 101 and 106 ms after a freeze. A sudden 250 ms between all members changed no leader
and failed no call on a fresh cluster. Directly after three failovers it changed the leader in both runs; the log of one
shows a handoff for `send_backlog`, and then a successor that committed nothing for 1.2 s.

## Wrong guesses

- "Deferring to the lower ID prevents split votes." Without the random 100 ms, all followers poll in the same tick. One
  of 79 failovers split and took over 120 ms. A voter now supports one poll for 8 ms; none of 160 split.
- "Stickiness may refuse a vote after a granted pre-vote." When a delayed leader returned between the two, the
  candidate's term deposed it anyway, and a second election followed. A voter now keeps its promise.
- A pause of over one election timeout restarted every TTL. Followers now tolerate pauses up to 1 s, which could then
  keep leases alive for ever, so only a longer pause restarts them. The lease clock skips all pauses.

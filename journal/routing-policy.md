# One routing policy

## Problem

`replica`, `health` and `api` each decided when clients go elsewhere. None reacted to a member that is stopped repeatedly or throttled (write p99 160-940 ms),
or to 20-40 ms of delay on the leader. A bulk load caused a handoff. The earlier tests injected only the faults that had a rule, and did not simulate drains.

## Model

- **Slow time** is one sum of timer lateness, added round trips, backlog and slow client connections, compared with what a majority has. It travels in the probe
  field that 0.2.0 used for timer lateness, so it needs no new format. Only the description of a member's clients needs cluster version 2.
- **A member drains only if a redirect would be slow too.** A second sum counts that time. Its threshold is 5% of the time, which delays 1% of the calls to five members.
  A mild fault, such as 20 ms on the peer links or steal in short slices, moves only the leadership.
- **Distance is no fault.** A follower's lowest round trip is its baseline, and a redirect must save more than the clients' round trip to the other members.
- **A link that load saturates carries more than it did without a queue; a faulty one does not.** An earlier entry rejected a drop in throughput as the test. This
  test needs a rise, of 4 MiB/s, which a leader behind 100 Mbit/s cannot show.

The disk rules and the statistical test for probe loss stay in `health`.

## Size

Lines exclude comments and blank lines.

| | Before | After |
|---|---|---|
| Named thresholds of the replaced rules, the budget and the surge detector | 44 | 43, of which 3 are for rebalancing |
| Lines that decide | about 560 | 516 |
| With the measurements, types and glue | about 1,370 | 1,585 |

So the goal of fewer lines holds only for the deciding part. `peerLinks` and `importer` were not in the way, and remain in `Replica`.

## Results

The machine was shared, with a load average of 20 to 200, so these are single runs that show mechanisms. Five members in network namespaces, a fault on the leader for 60 s,
1,500 writes/s (3,750 under the cap). Each had one leader change.

| Fault | Write p99, ms | Failed writes | New leader after, s |
|---|---|---|---|
| Stopped for 1 s of every 3 s | 27.8 | 0 | 0.29 |
| Stopped for 150 of every 200 ms | 17.5 | 0 | 0.43 |
| 200 ms on all traffic | 18.8 | 0 | 0.43 |
| 10 Mbit/s for all traffic | 22.4 | 21 | 0.37 |
| 30% loss on all traffic | 17.8 | 35 | 0.33 |

In windows of 4-10 s, at 150-3,750 writes/s:

| Case | Result |
|---|---|
| 20 ms on what the leader sends | Handoff after 0.4 s |
| Leader stopped for 10 of every 27 ms | Handoff after 2.0 s, and no drain |
| Leader with a 20% CPU quota | Handoff after 0.6 s and drain after 0.9 s; its pauses last for hundreds of milliseconds |
| Follower 20 or 70 ms from peers and clients | Drain after 0.7-0.8 s |
| Leader and follower with 200 ms | Both drain; one leader change |
| A bulk load; 250 ms between all members, twice | No leader change and no drain |
| 130 s after a throttled follower recovered | Each member has 91-105% of the mean number of watch streams |

With 19,000 agents at 15,000 writes/s, three times the load changed no leader and moved no stream. A throttled leader handed off after 0.4 s and drained after 0.6 s,
but it held 80% of the streams, and p99 needed 7 s to fall below 100 ms.

## Wrong guesses

- **A member can judge its peers after its own pause.** Their probes are still unread, so all seem silent. That ended the drain after each 1 s pause (simulated), and delayed
  it by 7 s under a 5% quota. Pauses no longer count as silence.
- **A pause is counted once.** The peers report it as a long round trip, and the member moved its streams for "slow peer links". Links do not count for 30 ms after a pause.
- **Lag and backlog need no allowance for distance.** When all round trips rose to 250 ms, writes were slow for 2 s or more. A follower moved its
  streams, and the leader handed off. Both tolerances now include round trips.
- **A fixed share of slow connections suffices, because the sums are compared.** When clients became slow for four members, the first to pass the share drained. The shares are now compared too.
- **Stream moves should end with the symptom.** The symptom of slow client links ends with the GOAWAYs, before the streams have moved.
- **Scenario tests cover the rules.** Of 216 mutants, each with one condition made constant, 74 survived them. `rules_test.go` sets the signals directly.
  A few conditions were redundant and are gone, and the other survivors now fail a test.

Detection of a 200 ms delay takes 136 ms instead of 96, and of 30% loss 183 ms instead of 164 (simulated). The second is the cost of ignoring a short outage of all links.

## Rules and limits at 0cbe9992

### Serving modes

The [routing policy](../docs/internals/routing.md) selects a mode every 10 ms, within [one budget](../docs/internals/routing.md#serving-modes) for the cluster. *Lag* is the time since most peers
applied an entry that the member has not, beyond three round trips.

| Mode | When | Calls that are not redirected | Watch and keepalive streams |
|---|---|---|---|
| `serve` | Normally, and with a slow disk | Served | Stay |
| `redirect_calls` | 40 ms of lag, 25 ms of added link delay, stalls on lossy links, or a drain | Served or forwarded | Stay, unless drained |
| `redirect_all` | 500 ms of lag, or 100 ms of added link delay | The same | Move, if their client can |
| `forward` | The buffer of unsynced entries is 75% full | Forwarded | Forwarded |
| `unavailable` | 2 s of lag, no quorum or leader, or catching up | Forwarded, or held until their deadline | Move, or are forwarded |

A *redirect* is `Unavailable` with the text `there is no connection available`. It is sent only for a request that can never take effect, and
only to clientv3 with another endpoint, which retries it there. A *[drain](../docs/clients.md)* fails readiness and sends GOAWAY to the clients that have an alternative.

### Limits

- With two voters, a link fault cannot be attributed. With three, loss takes twice as long to detect.
- A fault that only clients' traffic reveals, such as loss on the client port, is tested by readmitting them.
- A loaded, starved member suspends its replication for up to 15 s of a drain. Each connection costs it about 50 µs.
- A member answers a write only once it has applied it. With a fifth of the CPU time or bandwidth that it needs, the writes of the first half second can time out.
- While most members lack CPU time for a third of the time, none is slow by comparison, and none drains.
- A delay that exists when a follower starts counts as distance. A member that has moved further away is slow until it restarts.
- Load that saturates the leader's links can cause a handoff if it rises slowly, or is large writes for over 7 s. A link fault that begins with a rise of the load counts as load until that falls.
- Each time that a delay reaches the leader, writes are slow until its handoff has crossed that delay.
- Writes that a member sent in the 40 ms before it noticed its isolation have an unknown outcome, and time out unless
  the links return.

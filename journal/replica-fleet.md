# 200,000 agents on replicas

## Question

Do five voters in three zones and a tier of replicas carry 200,000 agents with mutual TLS, 75,000 writes/s, ten updates a second of a key that all watch,
and a slow zone? The goals are a write p99 under 100 ms, the shared key everywhere within 1 s, and no lost lease. One machine cannot answer that: the agents alone need over 100 cores.

The second series asks two more questions, for which 44 members that each apply 75,000 writes/s need more CPUs than one machine has.
Does the [bounded feed](replica-feed-bounds.md) end the collapse of bug 931? And do the small batches of 39 proposers saturate the leader or the appliers?

## Result

**No. The highest count that held is 100,000 agents with 37,500 writes/s, in one healthy window.** 150,000 and 200,000 collapsed. A model ran and read all of this.

The machines were virtual, with 8 CPUs and 20,000 descriptors for each process. Their network is a user-space tunnel on their own CPUs, with a round trip of 2-3 ms between any two,
also within a zone. Speeds differ between machines, and CPU steal reached 40-70% on some in every run, so every window is tainted. The series used 206 core-hours.

Each row is one window of about 15 s, with 0.375 writes/s of 256 B for each agent, the Go package and leases of 30 s. A letter names a set of machines. Times are in ms.
Echo is a plain TCP round trip from the first generator to the members, and steal is that of the worst generator.

| Set | Agents, replicas | Fault | Write p99 | Worst second | Shared key, max | Failed calls | Lost leases | Echo p99 | Steal |
|---|---|---|---|---|---|---|---|---|---|
| A | 50,000, 18 | None | 70 | 117 | 672 | 0 | 0 | 55 | 43% |
| A | 50,000, 18 | The disks of the voters in the leader's zone stall | 62 | 116 | 422 | 0 | 0 | 46 | 42% |
| A | 100,000, 18 | None | 84 | 133 | 672 | 0 | 0 | 23 | 32% |
| A | 100,000, 18 | A third of the replicas freeze | 172 | 1,425 | 5,243 | 0 | 0 | 32 | 12% |
| B | 200,000, 35 | None | fail | | | Most | | | 54% |
| C | 150,000, 42 | None | fail | | | Most | | | |
| C | 15,000 with 56,250 writes/s, 42 | None; just after the row above | fail | | | 36-57% on one generator | | | |
| D | 50,000, 18 | None; a third had restarted 40 s earlier | 795 | fail | | 1,144 | 0 | | 24% |
| D | 50,000, 18 | A third are killed | 926 | 2,753 | | 303 | 0 | | 16% |
| D | 50,000, 18 | The next two windows, in which those restart | 174, 156 | 373, 287 | | 0 | 0 | | 40%, 38% |

No completed window lost an event or gave a wrong answer. The collapsed ones were stopped before their checks. Set D was the noisiest, and missed the goal without a fault, so its
kill does not show what a kill costs. Two earlier attempts on it never finished connecting. From set C on, the drains that the unpaced preload had caused were reset before the agents connected.

At 100,000 agents a voter used 1.0-1.7 cores, a replica 1.5-2.8 and 2.2 GB, and the agents 52 cores. The first window of new clients copied 10-12% of the calls, and the next 2-5%.

## What the machines revealed

| Observation | Cause | State |
|---|---|---|
| Nine overloaded members crashed | The gate read a refused call after it had woken its caller | [Bug 930](bugs/bug-930-crash-after-a-refusal.md) |
| All 100,000 agents restarted at once, and every replica's descriptors stayed full for minutes. Reconnecting took 105 s. A third of the replicas were killed meanwhile, and the next window collapsed. | While handshakes queued, each client dialed another endpoint every 500 ms, up to half of them, and completed all | Reduced; see below |
| With 35 or 42 replicas, 56,000 writes/s collapse within seconds | Probably the feed; see below | Open, [bug 931](bugs/bug-931-replicas-crowd-the-voters.md) |
| Set D: the voters and replicas of the leader's zone delayed all that they sent by 200 ms. The agents of other zones had a p99 of 100-283 ms and no failure. Those of that zone failed up to a third of their writes, and the check of the watches had not ended 55 s after the onset. | Not found | Open, [bug 932](bugs/bug-932-clients-of-a-slow-zone.md) |
| A generator with 60% steal had ten sockets for each agent, and hardly connected further ones | Probably both members seem silent when the client's own machine drops packets, and the dials sustain that. It occurred before and after the change of the dials. | Open, bug 932 |

### Dials

The delay between dials now doubles from the third in progress, or from the fifth if the client's members have all failed. A connected client cancels the overdue dials that it would not use,
and a member skips the key exchange of a client that has left. The three were not measured apart, nor in a restart on separate machines.
On one busy machine, 6,000 agents restarted on 12 replicas with 2,100 descriptors each (`--windows connect`, one run each):

| | Dials | Most connections | All watches exist after | Failed calls |
|---|---|---|---|---|
| Before | 47,137 | 36,127 | 22.0 s | 7,349 |
| After | 36,687 | 23,413 | 16.1 s | 6,064 |

About four dials for each agent remain necessary, because a new client does not know which endpoints are in its zone.

### Wrong guesses

- **The number of agents limits the tier.** A tenth of them collapsed at the same write rate.
- **Four CPUs suffice for a generator.** With 2,000 agents and 44% steal, one was 3 s late.

## Not done

The growth of deliveries from 4 to 16 replicas was not measured on separate machines. Restarts of replicas are still not spaced, and a saturated replica behaves [as before](replica-capacity.md).

## Commands

```sh
steadykv-bench fleet-authority ca
# On each voter. A replica adds --join $VOTERS, and has its index among the replicas' peer addresses.
steadykv-bench fleet-member --authority ca --index $I --client-address $HOST:2379 --peer-addresses $PEERS --echo-address :2382 --server "steadykv --zone $ZONE"
# On each generator, of which there was one for 2,400 to 5,100 agents.
steadykv-bench fleet --authority ca --endpoints $VOTERS --replica-endpoints $REPLICAS --echo-addresses $ECHO_ADDRESSES --coordinator $FIRST_GENERATOR:2390 \
    --shard-count $COUNT --shard-index $J --package --agent-zones $ZONE --agents $AGENTS --write-rate $RATE --value-size 256 \
    --update-interval 100ms --compaction-interval 20s --zones 2,2,1 --windows none,disk-stall:leader-zone
```

All agents restart between two windows with faults, so inject further faults during windows named `none`.

# 200,000 agents on replicas

## Question

Do five voters in three zones and a tier of replicas carry 200,000 agents with mutual TLS, 75,000 writes/s, ten updates a second of a key that all watch,
and a slow zone? The goals are a write p99 under 100 ms, the shared key everywhere within 1 s, and no lost lease. One machine cannot answer that: the agents alone need over 100 cores.

The second series asks two more questions, for which 44 members that each apply 75,000 writes/s need more CPUs than one machine has.
Does the [bounded feed](replica-feed-bounds.md) end the collapse of bug 931? And do the small batches of 39 proposers saturate the leader or the appliers?

The third series follows the [changes to the clients' reactions](shared-delay.md) and to the feed. Do 200,000 agents hold, with a delayed zone, no failed write,
and a write p99 within 100 ms or twice the network's own? If not, what is the highest count that holds? One machine showed the mechanisms with 2,400 agents,
but its CPUs saturate with nine members that each apply 21 MB/s. The agents need over 100 cores, and each process has 20,000 descriptors,
so that 36 replicas must remain beside the delayed zone. The smallest set is therefore five voters, 54 replicas and 48 generators.

## Third series

**No. 200,000 agents failed writes even without a fault. The highest count that failed no write beside a delayed zone is 50,000, in one run:** p99 was 287 ms in the first 17 s and 127 ms afterwards.
That is within twice the echo's p99, but the echo includes the delayed zone. Against the healthy echo of 17 ms, or against 100 ms, no count held.
100,000 had a p99 of 101-242 ms without a failure in six of eight healthy windows. A model ran and read all of this, on three sets of machines like the earlier ones, in 450 core-hours.

Each row is one window of 15-17 s with 0.375 writes/s for each agent, and 0.5 to 1.5 million keys. The leader's zone delays all that its members send by 200 ms, and "then" is the next window under the same delay. Times are in ms.
Nothing was alternated, and every window is tainted: the worst generator had 23-58% steal, and a schedule lag p99 of 3-75 ms. No lease or event was lost, and no answer was wrong. The runs of 200,000 on set I and with a slow shared key were stopped before their last checks.

| Set, replicas, build | Agents | Fault | Write p50, p99 | Failed writes | Dials | Echo p99 |
|---|---|---|---|---|---|---|
| H, 54, 49f41a1a | 200,000 | None | 51, fail | 60,865 (5%) | 136,000 | 43 |
| | | Delay; then | 1,114, fail; 909, fail | 443,511; 528,548 | 167,000 each | 713; 688 |
| | | None, and the shared key every 5 s | fail | 60,019 calls | 142,000 | |
| I, 48, 40957474 | 200,000 | None | fail | 389,305 calls | 102,000 | |
| | 100,000 | None, three windows | 44, 172; 40, 143; 38, 101 | 0 | 24,000-29,000 | 34-42 |
| | | Delay of a zone with two voters, in the last 7 s | 48, 2,654 | 512 | 43,000 | 252 |
| J, 48, 05aadf08 | 100,000 | None, two windows; three generators had over 50% steal | 36, 2,982; 34, 242 | 3,174; 0 | 12,000; 17,000 | 24; 16 |
| | | Delay of a zone with one voter; then | 71, 1,917; 43, 434 | 53; 0 | 105,000; 72,000 | 291; 215 |
| | **50,000** | None, two windows, without the six noisiest generators from here on | 25, 80; 25, 66 | 0 | 1,800; 2,200 | 17 |
| | | Delay of a zone with one voter; then | 31, 287; 31, 127 | **0; 0** | 48,000; 26,000 | 283; 227 |
| | 100,000 | None, two windows | 30, 131; 29, 102 | 0 | 15,000; 18,000 | 25; 23 |
| | | Delay of a zone with two voters, beside a voter with 51-72% steal; then | 786, fail; 299, 1,638 | 51,284; 109 | 94,000; 66,000 | 287; 291 |
| J, 47, without the room for distant subscribers | 100,000 | None; a voter had 54% steal | 43, 1,999 | 345 | 51,000 | 49 |
| | | Delay of a zone with one voter; then | 93, fail; 88, 1,851 | 9,646; 319 | 121,000; 119,000 | 311; 328 |

### Where the time goes

This is set J's second run of 100,000, in its second healthy window. The limits are counted as in the second series, for 3,333 agents on a generator and 2,083 on a replica.

| Phase | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Connecting, by generator | About 5 s | 30 s | 35 s | | 51 s |
| A write, by request | 9.5 ms | 29 ms | 47 ms | 102 ms | 1,212 ms |
| The shared key, by agent and update | 47 ms | 104 ms | 168 ms | 213 ms | 860 ms |

| Means over the machines, for the whole window | Computing | Sending | Waiting for the disk | Steal | Idle |
|---|---|---|---|---|---|
| Healthy: voters, replicas, generators | 10%, 12%, 23% | 17%, 20%, 25% | 1%, 1%, 0% | 13%, 10%, 9% | 60%, 58%, 43% |
| The first window of the delay | 9%, 13%, 25% | 16%, 21%, 24% | 0% | 14%, 10%, 12% | 60%, 55%, 39% |

The machines mostly wait, for the round trips between a replica, its sources and the quorum. The last generator to connect had 31% steal. Two of the four with the highest write p99 had 42%, and the other two had 4-8%, which was not explained.

### What stands in the way

- **The feed's tree.** Four followers feed at most 20 replicas, and the others depend on the replicas of their group with the lowest IDs, whatever their steal. At 42 MB/s, such a source sends up to 210 MB/s beside its clients' packets.
  With 200,000 agents on set I, three quarters of the replicas fell 2 s behind, and each changed its source 14-67 times. Sources that are chosen by their headroom, or fewer bytes than 560 for a write of 256, were not built.
- **A zone with two voters leaves no spare.** Every commit then waits for the noisiest of the other three, which also feed all groups.
- **Steal moves.** A test of 6 s predicted little of a machine's steal under load, so spare machines help only after a first run.
- **Admission** rejected 5% of the writes on set H ([bug 1850](bugs/bug-1850-replica-window-shrinks-for-its-sources.md)), while the echo shows that the network had room. The fix was not seen to suffice, because set I failed in the feed first.

## Second series

**No. 200,000 agents collapsed in two runs. 100,000 completed, with a write p99 of 114-295 ms, and failed 13% of their writes beside a slow zone. No count met every goal on these machines.**
75,000 writes/s through 36 replicas [hold](replica-feed-bounds.md#on-separate-machines) with 9,000 agents. A model ran and read all of this, in 394 core-hours.

The machines are like those of the first series. There were five voters, 36 replicas and 32 or 48 generators, all with 8 CPUs and mutual TLS to the clients. The voters were the quietest of 47 machines
in a test of 8 s, and the noisiest 6 of those, and up to 22 of 54 generators, were left out. Steal under load still reached 37% on a voter and 70% on a replica. The stores had 1 to 5 million keys: 10 million exceeded the quota of the first disks.
Each row is one window of 15 s. Times are in ms, and the build is 8d1bfe49 unless noted. Each build preceded the last rebase of its commit.

| Agents, writes/s | Fault | Write p50, p99 | Failed writes | Shared key p99, max | Echo p99 | Worst generator's steal, schedule lag p99 |
|---|---|---|---|---|---|---|
| 200,000, 75,000 | None; 5cc25bc4, another set | fail | All after 10 s | | | 63% |
| 200,000, 75,000 | None; 39fc6b40 | fail | Two thirds on one generator | | | 61% |
| 100,000, 37,500 | None | 40, 295 | 9 | 430, 2,949 | 74 | 38%, 1,819 |
| | None | 29, 114 | 0 | 311, 5,767 | 47 | 40%, 67 |
| | The leader's zone delays all that it sends by 200 ms | 229, fail | 74,849 | 6,291, 19,137 | 852 | 47%, 5,177 |
| 100,000, 37,500; 39fc6b40 | None | 39, 745; 49, 3,441 | 37; 3,209 | 614, 3,047; 2,556, 8,651 | 66; 97 | 56%, 5,112 |
| | The same delay, two windows | 117, fail; 246, fail | 58,743; 61,979 | 6,226, 22,807; 2,359, 12,321 | 1,491; 2,884 | 56%, 7,143 |
| 50,000, 18,750 | None | 32, 2,949 | 817 | 1,114, 7,078 | 58 | 63%, 5,439 |
| | A followers' zone is delayed | 33, 500 | 32 | 1,475, 6,816 | 291 | 54%, 47 |

**All nine completed windows ended their checks of watches and leases, and the three runs read every key back with the delay still active. No event or lease was lost, and no answer was wrong.**
In the second healthy window of 100,000, 31 of the 32 generators had a write p99 of 58-100 ms and the shared key within 811 ms. The other one had 40% steal. One generator likewise had nearly all the slow writes of the healthy 50,000.

### Where the time goes

This is the largest run that completed: 100,000 agents, in the first window of 8d1bfe49. The limits count a round trip of 2.5 ms and a sync of 2 ms.

| Phase | Limit | Half | 90% | 99% | Last |
|---|---|---|---|---|---|
| Connecting, by generator | About 5 s, estimated: 3,125 agents, 32 at a time, with three commits and eight round trips each | 33 s | 36 s | | 39 s |
| The same with 200,000 agents (39fc6b40) | About 7 s | 51 s | 64 s | | 101 s |
| A write, by request | 9.5 ms: round trips to a replica, to the leader and to a majority, and a sync | 40 ms | 75 ms | 295 ms | 9 failed |
| The shared key, by agent and update | 60 ms: a write, and 2,778 packets from each replica at 55,000 a second | 152 ms | 262 ms | 430 ms | 2,949 ms |

Shares of all CPU time, as means over the machines, up to about the 90%. Computing is the process's user time. Sending is the kernel and the tunnel, and includes the system calls for the disk.

| | Computing | Sending | Waiting for the disk | Steal | Idle |
|---|---|---|---|---|---|
| Connecting: voters, replicas, generators | 7%, 10%, 12% | 15%, 19%, 18% | 1%, 1%, 0% | 11%, 20%, 18% | 66%, 51%, 53% |
| Writes and the shared key: the same | 8%, 14%, 21% | 17%, 23%, 24% | 1%, 1%, 0% | 15%, 18%, 16% | 59%, 45%, 40% |

So the machines mostly wait, for the network. Of the median write's 40 ms, by 3 s of the members' timelines:

| Part | ms |
|---|---|
| Between the agent and its replica (the echo took 7.9) | 7.5 |
| The replica's batch delay and its response | 3.7 |
| Through one to three sources to the leader, and back | 19.1 |
| From the leader's append to the commit, of which a sync is 3.2 | 8.9 |
| Queued and applied on the replica | 0.8 |

The shared key then waits for its turn: a replica [paces](watch-fleet.md#pacing) a fan-out at 16,000 streams a second, which is 174 ms for one round.

**Why the last were last.** They had slower machines. The three last generators to connect had 34-37% steal, against a mean of 18%. The five with the highest write p99 had 25-38%, and were themselves up to 1.8 s late.
The slowest replica needed 91 ms from a batch to its commit, against a median of 28, while the replicas' steal ranged from 1 to 57%.

### What stands in the way

- **The tunnel uses one CPU, and saturates at about 110,000 packets a second.** With 200,000 idle agents it took 34-38% of it on a replica, and 95-97% once the writes began, before any update of the shared key.
  With 100,000 it took 66%. The server itself used 2-3.5 of 8 CPUs.
- **The clients then multiply the load** ([bug 1080](bugs/bug-1080-fleet-sustains-overload.md)), as they do beside a delayed zone ([bug 1081](bugs/bug-1081-delayed-zone-of-a-large-fleet.md)). That is the product's fault, and not the network's.
  Even the healthy windows had 41,000-48,000 dials each.
- **Each source adds a round trip.** Sending proposals straight to the leader would save up to half of the median write, and cost the leader a message from each replica every 4 ms. It was not built.

A wrong guess was that more CPUs help a replica: the 8-CPU machines had more steal than those with 4.

## First series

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
| With 35 or 42 replicas, 56,000 writes/s collapse within seconds | The feed, the applier and the admission window | Fixed, [bug 931](bugs/bug-931-replicas-crowd-the-voters.md) |
| Set D: the voters and replicas of the leader's zone delayed all that they sent by 200 ms. The agents of other zones had a p99 of 100-283 ms and no failure. Those of that zone failed up to a third of their writes, and the check of the watches had not ended 55 s after the onset. | Both connections were in one zone | Fixed, [bug 932](bugs/bug-932-clients-of-a-slow-zone.md) |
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

# Power loss on separate machines

[Measurements under faults](figures/faults.md#power-loss) has the summary, and [final-check.md](final-check.md#power-loss) the first run.

## Method and latest figures

One run at commit `0be5d97`. Five members each had a virtual machine (2 AMD EPYC cores, 8 GiB, Linux 7.3, ext4), and the clients had a sixth with 4 cores.
Tunnels with a round trip of about 2 ms joined the machines, whose speed varies by up to a factor of 2. A power loss kills the
processes and drops the unsynced writes in the page cache. It tears no block and keeps direct writes, which the log uses, so it
cannot reveal a missing sync of the log; the [simulator](../docs/internals/simulator.md) covers both. The restart markers were deleted before each restart, as by a reboot.

The load had 100,000 keys with incompressible values of 4 KB on average. Meanwhile a recorder wrote 1,000 unique keys a second, with values of 500 bytes
on average, and recorded each outcome. The members had `--segment-bytes 8388608`, to make recycling and cleaning frequent.

    steadykv-bench load --endpoints $ENDPOINTS --scale 0.05 --write-rate 2250 --random-values --list-rate 0 \
        --wide-watches 1 --compaction-interval 5s --warmup 2s --cooldown 2s --duration 330s

| Power loss on | Restart after | Longest gap in acknowledged writes |
|---|---|---|
| The leader | 8 s | 0.29 s |
| The leader, and a follower 0.6 s later | 8 to 9 s | 0.25 s |
| Two followers, 0.5 s apart | 8 to 9 s | 0.03 s |
| All five, five times | 4 s | 5.1, 5.0, 4.8, 4.7 and 4.9 s |
| All five, five times, with disks capped at 2,000 IOPS and 100 MiB/s | 4 s | 5.0, 5.4, 5.1, 5.2 and 4.9 s |
| All five, twice, while they refused writes with disks capped at 4.5 MiB/s | 4 s, without the cap | 5.9 and 5.6 s |

**Each member then had all 359,183 acknowledged writes, with their revisions and values, and none of the 35,029 refused with `too many requests`.**

- Of the members' 65 power losses, 7 left a temporary checkpoint file. Opening a directory of 0.9 to 2.4 GB took 0.1 to 1.1 s.
- Three of the 12 full restarts were followed by a handoff for packet loss, although none was injected.
- With a restart about every 18 s, three members completed no cleaning for 99 to 127 s. Their directories grew from 1.0 to between 1.9 and 2.4 GB,
  and were under 1.1 GB again 30 s after the load.
- Watches were resynchronized 110,108 times, probably because the load retains only 5 to 10 s of history.

The recorded writes include an earlier 60 s of the same load. For 30 s of it, **all disks were capped at 4.5 MiB/s**, half of the offered 9.5 MB/s:

| Subject | Result |
|---|---|
| Committed changes | 1,231 a second, against 3,226 before the cap |
| Latency of the recorder's acknowledged writes | p50 3.0 s, p99 4.9 s |
| Failed writes of the load and the recorder | 56,338 `too many requests`, 1,437 timeouts |

## At `0be5d97`

The cleaner now [alternates with value loading](log-as-store.md#the-cleaner-ignored-compactions), and leaders step down in more cases. The check was therefore
repeated with the events, load and recorder of `ed5f3b9`. Directory sizes were sampled every 2 s. One `MoveLeader` call changed the leader 5 s before the loss of two followers.

| Outcome of a recorded write | Count | Present on each member |
|---|---|---|
| Acknowledged | 359,183 | All |
| `too many requests` | 35,029, of which 9,520 after at least 1.5 s | None |
| Broken connection or timeout | 16,103 and 466 | 1,614, each applied once |

The verifier again rejected the five falsifications listed below, on each member. A file without syncs lost data in 61 of the 65 losses of a member's power.

**Cleaning now completes between restarts, but three directories still doubled.** Each had 1.0 to 1.1 GB before the first full restart.

| Member | Longest interval between completed cleaning cycles | Peak, GB | About 30 s after the load, GB |
|---|---|---|---|
| 0 | 38 s | 1.28 | 1.02 |
| 1 | 114 s | 2.19 | 1.05 |
| 2 | 127 s | 2.37 | 0.93 |
| 3 | 33 s | 1.13 | 1.02 |
| 4 | 99 s | 1.89 | 0.92 |

- Members 1 and 2 freed 163 and 180 segments 11 s after a restart, with under half of their values loaded and restarts still 18 s apart.
  That is consistent with the rule: cleaning waits for loading until under half of the bytes are live.
- Member 2 then completed no cycle for another 89 s. That interval and member 4's span three restarts and two caps at 4.5 MiB/s. Both ended under load.
  Each version had one run, on different machines, and this one was too short to show an upper bound on the size.
- **More writes timed out in the 30 s at 4.5 MiB/s: 1,437, against 271.** The recorder's 425 were sent 8 to 24 s after the cap. The benchmark's longest commit gap
  was 1.7 s, against 1.0 s. In both runs the p99 of acknowledged writes was 4.9 s, so a small change in latency moves many across the timeout of 5 s.
  Whether the code or the machines caused the difference was not investigated.
- The leader handed off for send loss twice in the preload (10.8 and 3.1%), and 1.3 to 1.7 s after three elections that followed a full restart (11.7% each).
  In two of the five cases, a member other than the chosen successor became leader, after 0.2 s. No loss was injected, and that of the tunnels was not measured.

## At `ed5f3b9`

Members now refuse writes that have waited 1.5 s, which promises that those had no effect. The check was therefore repeated with a record of failed writes too.
The recorder was open loop, with 8 clientv3 clients, a timeout of 5 s and a reconnection interval of 100 ms.

| Outcome of a recorded write | Count | Present on each member |
|---|---|---|
| Acknowledged | 349,693 | All |
| `too many requests` | 42,527, of which 14,608 after at least 1.5 s | None |
| Broken connection or timeout | 18,834 and 379 | 1,982, each applied once |

| Power loss on | Restart after | Longest gap in acknowledged writes |
|---|---|---|
| The leader; the leader and a follower; two followers | 8 to 9 s | 0.28 s; 0.26 s; 0.04 s |
| All five, five times | 4 s | 5.6, 5.1, 4.8, 5.3 and 4.9 s |
| All five, five times, with disks capped at 2,000 IOPS and 100 MiB/s | 4 s | 5.2, 5.6, 5.1, 5.5 and 5.4 s |
| All five, twice, while they refused writes with disks capped at 4.5 MiB/s | 4 s, without the cap | 6.3 and 5.8 s |

- Of the members' 65 power losses, 15 left a temporary checkpoint file. Opening a directory of 0.9 to 2.6 GB took 0.2 to 1.9 s. Watches were resynchronized 99,355 times.
- For 30 s, all disks were capped at 4.5 MiB/s. The cluster committed 1,161 changes a second, against 3,225 before, and the recorder's acknowledged writes
  had a p50 of 3.1 s and a p99 of 4.9 s. The load and the recorder had 56,770 refused writes and 271 timeouts.
- The verifier read each member through its own endpoint, and no member forwarded a call. It then rejected an acknowledged key that was deleted
  from the cluster, a fabricated key, a changed revision, a changed value checksum and an existing key that was marked as refused.
- A file without syncs lost data in 57 of the 65 losses of a member's power. Five of the other eight came 8 s after the disks were capped.
- **Half of the disk bandwidth served 36% of the changes.** The leader wrote about 4.6 MB/s, so it used its cap. The rate was 1,073 a second in the last 20 s.
  The first refused write was sent 2.4 s after the cap. The recorder's 80 timeouts were sent 10 to 18 s after it, not at its onset: acknowledged writes took up to nearly the timeout.
- **Repeated restarts can postpone cleaning.** One member's directory grew by about 150 MB between restarts, while three others stayed under 1.3 GB and the
  fifth reached 1.9 GB. The first completed no cleaning for 272 s and grew from 1.0 to at least 2.6 GB.
  It freed 286 segments about 15 s after the load ended. `stepMaintenance` loaded values before it cleaned, so that member probably
  did not finish both between restarts. That cause was not verified.
- The leader handed off for send loss once in the preload (2.8%), and 1.4 and 2.0 s after two elections that followed a full restart (12.5 and 10.8%).
  In the last case the successor lagged, and another member was elected 0.4 s later. No loss was injected; the cause was not investigated.

## At `e892035`

The machine sizes and the benchmark's load were the same, but the recorder had 30 clients with one call in flight each. Each member had all 457,146 acknowledged writes.

| Power loss on | Restart after | Longest gap in acknowledged writes |
|---|---|---|
| The leader; the leader and a follower | 8 s | 0.33 s; 0.32 s |
| Two followers | 8 s | 0.86 s |
| All five, ten times, five of them with disks capped at 2,000 IOPS and 100 MiB/s | 4 s | 4.8 to 6.2 s |
| All five, three times, after SIGSTOP of three to five of them while they truncated a replaced checkpoint | 4 s | 14 to 18 s, including the stop |

- The open-loop recorder measured 0.04 s for two followers, which supports the guess that the 0.86 s came from clients that waited for those two.
- The last row was not repeated. Of the members' 70 power losses, 7 interrupted the writing of a checkpoint and 11 the truncation of a replaced one.
- After the last event, two members that had been stopped 6 s before the others imported state from a peer, in 5 and 16 s.
- Each member wrote 205 to 219 checkpoints, at least 90 of them after cleaning, and reused files for at least 321 log segments and 215 cold segments.

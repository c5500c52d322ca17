# Power loss on separate machines

[Measurements under faults](../docs/faults.md#power-loss) has the method and the current figures, and [final-check.md](final-check.md#power-loss) the first run.

## At `ed5f3b9`

Members now refuse writes that have waited 1.5 s, which promises that those had no effect. The check was therefore repeated with a record of failed writes too.
The recorder was open loop, with 8 clientv3 clients, a timeout of 5 s and a reconnection interval of 100 ms.

| Outcome of a recorded write | Count | Present on each member |
|---|---|---|
| Acknowledged | 349,693 | All |
| `too many requests` | 42,527, of which 14,608 after at least 1.5 s | None |
| Broken connection or timeout | 18,834 and 379 | 1,982, each applied once |

- The verifier read each member through its own endpoint, and no member forwarded a call. It then rejected an acknowledged key that was deleted
  from the cluster, a fabricated key, a changed revision, a changed value checksum and an existing key that was marked as refused.
- A file without syncs lost data in 57 of the 65 losses of a member's power. Five of the other eight came 8 s after the disks were capped.
- **Half of the disk bandwidth served 36% of the changes.** The leader wrote about 4.6 MB/s, so it used its cap. The rate was 1,073 a second in the last 20 s.
  The first refused write was sent 2.4 s after the cap. The recorder's 80 timeouts were sent 10 to 18 s after it, not at its onset: acknowledged writes took up to nearly the timeout.
- **Repeated restarts can postpone cleaning.** One member's directory grew by about 150 MB between restarts, while three others stayed under 1.3 GB and the
  fifth reached 1.9 GB. It freed 286 segments about 15 s after the load ended. `stepMaintenance` loads values before it cleans, so that member probably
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

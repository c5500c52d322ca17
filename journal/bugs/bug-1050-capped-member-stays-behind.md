# Bug 1050: a member on a capped link stays behind after its import (partly fixed)

**Found by** `steadykv-bench catch-up --scale 0.1 --link-rate 5000000 --baseline-fsync --compaction-interval 90s --empty-disk`, on a machine that other work often starved.

**Symptom.** The import ended after about 68 s. The member then received 4.8 MB/s, but followed the log at 1 to 4 MB/s, mostly below the write rate of 3.1 to 3.8 MB/s.
Five runs of five failed, one of them of release 0.4.0. No response was wrong.

**Causes.**

1. The backlog moved the leader's channel to UDP. After any loss or stall, the channel copied its data to TCP too, which guards against faults of UDP alone.
   The copies overflowed the token bucket, and that loss prolonged them. TCP carried 1 to 2.5 of the 5 MB/s, and 11 to 17% of the packets were lost.
2. The benchmark ends when `/readyz` passes, which has waited for the history since `75d2a4fa`. The 69 s of `0be5d97` did not include it.
   The history gets only the 1 MB/s that the log leaves, and ends early when a compaction passes the cutover. That is intended, and the benchmark is unchanged.

**Fix.** If data still waits for 250 ms after a second of copies, and TCP has not delivered most of it, the channel suspends the copies for 10 s. It still copies during a stall of 100 ms.

**Measurements.** That command with `--warmup 3s --data-root /dev/shm`, on 12 shared vCPUs at a load average of 110 to 240. The runs of a row were concurrent.

| Timeout | Before | After |
|---|---|---|
| 300 s, beside tests and backups | Not ready: the log at 2.1-3.2 MB/s, and 30,714 revisions behind | Not ready: served until the starvation grew, then the log at 4.1-4.4 MB/s, and 9,575 behind |
| 330 s | | Voter after 69 s, history complete after 173 s, `/readyz` after 204 s; five kills, equal hashes |
| 240 s, beside a lint run | Not ready: 17,167 revisions behind | Not ready: served after about 105 s, fell 7,503 revisions behind, and was promoted again after about 230 s |

In the channel's simulation, the median goodput of 40 seeds rose from 0.59 to 0.94 of the capacity, and the lowest from 0.54 to 0.79. The full size was not run again.

**Cost.** A rate limit on UDP alone that begins during a suspension is masked up to 10 s later. So is one beside which TCP delivered nothing for a second.

**Left.** Two of the three runs with the fix timed out. In both, the link carried as little as 3.3 to 3.7 MB/s for 40 s, which suggests starved CPUs. No run had an idle machine.
The first second of a backlog, and one in eleven after that, can still have copies. If TCP takes over, the channel returns to UDP every few seconds and repeats that second;
a simulated TCP that takes half of the link reached 0.69 to 0.90.

**Wrong guesses.** Entry forwarding was on in only three of the five runs. Suspending copies only while both protocols lose packets gave 0.52 to 0.85 in an earlier form of the simulation, because stalls start them too.

**Test.** `TestChannelDrainsBacklogUnderSharedCap`, which fails without the fix. Its simulated TCP takes 40% of the link beside UDP, as the real one did.

`faults.TestStarvedMemberThatIsKilledCatchesUpOverACappedLink` may fail for the rest. It has a link of 1.3 times the write rate, two kills, and pauses for a fifth of the time.
At this small scale the bug has not shown: the lag fell steadily and ended after about 9 s of its 14. No further fix was tried.

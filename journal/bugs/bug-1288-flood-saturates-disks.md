# Bug 1288: a flood that saturates the disks delays other clients (open)

- **Found by** a model tester, with real processes.
- **Symptom.** Beside a flood of incompressible puts of 512 KiB, other clients' write p99 is 1.1-1.9 s.
- **Cause.** The admission window takes syncs that the flood has slowed for its base latency. [The analysis](../overload-capacity.md#open) has one failed attempt.
- **Second attempt.** A fixed bound on the window while syncs take over 40 ms, in the test below, on a busy machine. Without a bound, the window reached 27 MiB in the flood's first second, and the disks had that backlog for the rest.

  | Bound | Other client's p99 | Puts of the flood |
  |---|---|---|
  | None | 2.4 and 2.1 s | About 560 and 640 |
  | 1 MiB, or 256 KiB, for a second after a usual call has passed the queue | 1.9, 2.3 and 2.9 s, or 2.3 s | About 570-660 |
  | 1 MiB | 130 ms | About 260 |
  | 256 KiB | 101 ms | About 150 |

  The second rule begins too late. The last two were not kept, because they cannot tell a saturated disk from a slow one. With syncs of 300 ms they would admit about 2 MiB/s, and undo the fix of [bug 860](bug-860-burst-on-slow-disks.md).
- **Left to try.** Probes could report the bytes of each sync, so that the window counts only the time that the size does not explain. The last two rows show that the window alone can meet the goal.
- **Test.** `TestFloodThatSaturatesTheDisksDelaysNoOtherClient` is the expected failure.

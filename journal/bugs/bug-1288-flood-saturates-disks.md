# Bug 1288: a flood that saturates the disks delays other clients (open)

- **Found by** a model tester, with real processes.
- **Symptom.** Beside a flood of incompressible puts of 512 KiB, other clients' write p99 is 1.1-1.9 s.
- **Cause.** The admission window takes syncs that the flood has slowed for its base latency. [The analysis](../overload-capacity.md#open) has one failed attempt.
- **Left to try.** Probes could report the bytes of each sync, so that the window counts only the time that the size does not explain. There was no time for it.
- **Test.** `TestFloodThatSaturatesTheDisksDelaysNoOtherClient` is the expected failure.

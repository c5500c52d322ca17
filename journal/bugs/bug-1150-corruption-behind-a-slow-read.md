# Bug 1150: a read that a peer answered left a corrupted value undetected (fixed)

- **Found by** one failure of `faults.TestDifferentCorruptionOnEveryMemberIsRepaired` on an overloaded machine, in which a member never reported its corrupted old version.
- **Cause.** A read of the disk that exceeds 50 ms is abandoned, and its bytes are not verified. Until 1 s after its end, other reads ask the peers without reading the disk.
  The responses were correct, but the local copy stayed corrupted until a later read or the next scrub, six hours on. The failed run's log fits this, but does not record timeouts.
- **Wrong guess.** `ReadSpans` was suspected. It drops no error: each value that it does not supply is read again alone. Verifying the late result would miss the reads that never began.
- **Fix.** The values that peers supplied for a slow disk are queued, and the scrubber verifies their local copies: up to 64 values and about 1 MiB a second, and half of the disk's time.
  The queue holds 4,096 values, and is in memory. Any others wait for the next pass.
- **Test.** `faults.TestCorruptedValueThatAPeerSuppliedDuringAHangIsRepaired` fails without the fix.

# Bug 1953: a bumped drill at another peer URL passes its lead to production (open)

- **Found by** a model tester, as the rest of [bug 1891](bug-1891-record-of-unrelated-cluster.md). No release has it.
- **Symptom.** A drill of production's backup ran with a bump on one of its machines. A default restore of production jumped 12 days ahead, and a later one on new machines lowered the revision.
- **Cause.** The drill's record lists the members of its backup, so it applies to every restore of that backup.
- **Why it stays.** The inputs are those of [bug 1556](bug-1556-record-of-one-voter.md): a bumped restore, and then another at other peer URLs. Nothing tells the member whether the first had clients.
  Ignoring the record lowers the revision at once in that case. This one needs a further restore on new machines within the lead. A drill with its own `--host-record-dir` avoids it.
- **Narrowed.** A bump above 10^9 that would exceed the clock is refused, so one bump of a drill passes on at most 36 minutes instead of 12 days or more. The wrong answer within that time is the limit of [bug 1203](bug-1203-restore-lowers-the-revision.md).
- **Incomplete proof.** A rule must prevent the drill's lead, ignore its record, or exceed the lead on new machines. Dropping and refusing the bump were [built and removed](bug-1203-restore-lowers-the-revision.md#bumps-beyond-the-clock),
  ignoring the record is bug 1556, and new machines have the same inputs with and without the drill.
- **Left to try.** A model reviewer found that the proof omits two designs. Production's restore could wait out the drill's recorded lead, which is at most 36 minutes after one bump, or refuse until the operator chooses. Neither has been built.
- **Tests.** `backup.TestRestoreRejectsLargeBumpAheadOfTheClock`. `TestRestoreOnANewMachineExceedsAClusterThatFollowedABumpedDrill` is the expected failure.

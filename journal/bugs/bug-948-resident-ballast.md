# Bug 948: some starts took a second and 1.6 GB of memory (fixed)

- **Found by** `backup.TestRestoreWaitsWhileMajorityOfFormerClusterRuns`, in which one member logged its first line 1.15 s after the other.
- **Symptom.** 13 of 200 starts were that slow. Those that were measured had 1.6 GB resident before they opened a file. Release 0.4.0 had none in 100.
- **Cause.** Go clears a whole allocation if any of its pages was in use before. The heap ballast sometimes began in a page that the initialization had freed. Why that has become frequent is not established.
- **Fix.** The ballast is the capacity of a `strings.Builder`, which is never cleared. The slowest of 400 starts then took 0.13 s.
- **Test.** `TestBallastInReusedPagesOccupiesNoMemory` in `cmd/steadykv` fails with `make`.

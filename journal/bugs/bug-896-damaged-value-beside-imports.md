# Bug 896: a value that is damaged on one member ends as lost on all (open)

- **Found by** the simulator, in one of about 19,000 seeds.
- **Symptom.** A sole voter and three lagging learners have crashes, full disks and imports. The faults damage fewer than all copies of a value, yet every member reports it as damaged. No wrong value is served.
- **Cause.** Not established. The three other members imported state while the value was damaged. The only intact copy may have been in a log entry that its member had not applied, and that an import then discarded. The oracle may instead count a copy that never existed, as it did for seed 12660, but the correction for that seed does not change this one.
- **Test.** None is scripted. At `873d5654`, `go test ./internal/testing/sim -run TestSeeds -seed 23280 -seeds 1 -trace-run` shows it. Later commits have another schedule.

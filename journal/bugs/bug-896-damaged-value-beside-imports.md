# Bug 896: a value that is damaged on one member ends as lost on all (open)

- **Found by** the simulator, in one of about 19,000 seeds.
- **Symptom.** A sole voter and three lagging learners have crashes, full disks and imports. The faults damage fewer than all copies of a value, yet every member reports it as damaged. No wrong value is served.
- **Cause.** At the damage, all four members had the value, at revision 5. The version that is reported as lost is later than the damage, so a put with `ignore_value` must have repeated it. The learners never applied that put. They imported state instead, and discarded their intact copies, which belonged to the earlier version.
- **Possible fix.** An import keeps a local value whose key, length and digest are those of a value that the source lacks. It is not built.
- **Test.** None is scripted. At `873d5654`, `go test ./internal/testing/sim -run TestSeeds -seed 23280 -seeds 1 -trace-run` shows it. Later commits have another schedule.

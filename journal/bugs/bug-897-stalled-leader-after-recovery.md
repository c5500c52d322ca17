# Bug 897: a leader with stalled channels stays after a recovery (open)

- **Found by** the simulator, in one of about 19,000 seeds.
- **Symptom.** One of five voters is dead, and the operator has accepted the other four disks. The member that wins has stalled channels. It commits nothing for the remaining 9 s of the run, and no other member is elected.
- **Cause.** Not established.
- **Test.** None is scripted. At `d8e74582`, `go test ./internal/testing/sim -run TestSeeds -seed 31552 -seeds 1 -trace-run` shows it.

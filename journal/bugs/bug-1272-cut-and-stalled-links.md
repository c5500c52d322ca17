# Bug 1272: a leader stayed although one link was cut and the other dropped large packets (fixed)

- **Found by** a model tester, with real processes. Release 0.4.0 has it too.
- **Symptom.** Two of three voters were healthy and connected, and no write succeeded while the fault lasted. Heartbeats reached one of them, which therefore joined no election.
- **Causes.** The leader counted only the voters that it heard as replacements, so it found no majority to step down for. Fixing that did not help the tester's case:
  the followers' proposals were stuck too, so the leader had nothing to commit and took itself for idle.
- **Fix** (`internal/consensus/raft/leader_monitor.go`). A heartbeat response says with how many other voters its sender has a link, and the leader adds those that it does not hear to its replacements.
  A follower also reports when the leader has received no part of its messages for ten election timeouts. If such voters and the unheard ones are a majority, an empty backlog no longer counts as progress.
- **Rejected.** A leader that steps down after every long stall would also do so beside a dead voter, where no successor can commit and reads still work.
  A report by the age of a message alone would depose the leader during each large write on slow links.
- **Cost.** The first write succeeds 3.2 s after the fault (three runs). The leader [may step down in vain](bug-1603-resignation-for-voter-with-hung-disk.md) for an unheard voter whose disk hangs. Members of 0.5.0 report neither fact.
- **Tests.** `internal/consensus/raft/stalled_link_test.go`.

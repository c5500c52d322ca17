# One deterministic replica, driven by goroutines or by the simulator

**Problem.** Safety rests on our own simulator, because the consensus core is ours. A simulator that runs only the core
misses the bugs that etcd's robustness suite actually found: stale reads after a pause, renewals acknowledged by a deposed
leader, watch gaps after a snapshot. They are all in the code around the core.

**Options.**

- Run the real goroutines under `testing/synctest`. Time is virtual, but goroutine order is not seeded, so a failure does
  not replay.
- Simulate the core, and test the rest on real processes. Real processes run about one fault a second.
- Put everything that decides an answer in `internal/node/replica`, with two entry points, `Step(now)` and `ApplyNext()`, and
  leave `internal/node/member` only the goroutines and sockets. **Chosen.**

**Decisions inside it.**

- *An entry is a batch.* The receiving member packs the commands that arrived since its last step into one entry, and
  deduplication is per batch. The leader appends the bytes unread. So Raft indexes count batches, not writes.
- *The replication log is only in memory* (512 MiB). The core never reads the disk, so a follower that is far behind cannot
  slow the leader. The price is that a member that misses more than that needs a state transfer, so the transfer had to be
  incremental and cheap for a short absence too.
- *The applier is a second goroutine.* Applying on the consensus loop would save a wake-up for each batch, but a range
  delete of a million keys is a few bytes in the log and would hold up heartbeats.
- *Reads, renewals and membership changes are one mechanism*, idempotent queries to the leader that are sent again after a
  leader change or link reset. A batch of reads is closed when it is first sent, so the answer to any attempt is valid.
- *Lease time is running time.* A gap between two steps adds at most 50 ms to the lease clock, and a gap longer than the
  election timeout restarts every TTL. [The lease clock](lease-clock.md) later replaced the cap.

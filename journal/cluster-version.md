# The cluster version

## Problem

Release 0.2.0 had a version byte in every format and no way to change one. A build that wrote batch version 2 was rolled
onto two of five members. When one of them led, the other members could not apply its entries, counted that as
corruption and quarantined their data. No test had ever run two builds together.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is the rise? | A configuration entry whose first byte is the cluster version | A command: 0.2.0 stores it, fails to apply it and quarantines. It drops a message with an unreadable configuration instead. |
| How do releases recognize each other? | Bit 15 of the message flags, then an extension with a length prefix | A new handshake version: 0.2.0 refuses the connection. |
| When does `format` rise? | In the log writer, after a batch is fixed and before it is written | In `Append`: the consensus loop would wait for the disk. Before `WriteBatch`: the entry can join the batch after the check. |
| How does an import carry the version? | As the first byte of each record | Only in the final metadata: the records before it are already stored by then. |

Two cases were found by asking what a rolled-back member sees:

- It drops every message with an extension, so it never answers, and the leader would never learn of the rollback. A
  heartbeat or pre-vote to a member that has been silent for an election timeout therefore has no extension.
- After the rise the opposite is wanted. If a returning 0.2.0 member heard the leader, it would begin an import that it
  cannot finish. So a member whose committed version is 2 always sends the extension.

The rise also waits for the incarnation that the configuration names. A replaced machine that still runs regards
itself as promoted, and the entry would otherwise name its disk.

## Tests

`test/upgrade` runs the real 0.2.0, built from the git history. `testdata/0.2.0.zip` is a directory, marker and backup that it
wrote, and each package's `testdata/golden/0.2.0` came from running the same encoders at that commit.

Adding one random draw to the simulator broke three scripted tests that had passed by the luck of their seed. With 40
other seeds, the lossy follower's scenario failed 7 times before the change and 7 times after it. Its 80 ms stall causes lag only
if a commit falls in its first half, so the scenario now proposes one.

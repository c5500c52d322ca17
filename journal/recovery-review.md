# Review of the operator's command and of lost values

Three random failures had stopped reproducing after unrelated commits. Each was run again at its own commit, or rebuilt from its log.

| Failure | Cause | Pinned by |
|---|---|---|
| Core seed 9114140 lost a running member's writes | The product: an accepted disk whose configuration had one voter elected itself. The first fix made it wait for 4 election timeouts after a poll with a longer log. | `TestAcceptedOldDisksWaitForLongestLogOnSlowDisk` |
| Simulator seed 6588 lost values | The fault: it deleted a segment of one of two members while the other was still in its backfill, so it destroyed the only copy. | `TestSegmentLossDuringBackfillLeavesOneCopy` |
| Three members did not recover from a power loss with a foreign copy | The command worked, but status named it only "if no disk was restored from a copy". The tests' operators had been changed to wipe the copy, which status never advises. They now run the command. | `TestOperatorRecoversPowerLossBesideMismatchedCopy` |

## Faults found

| Fault | Why the tests missed it | Fix |
|---|---|---|
| A member sends nothing while it syncs its own vote. With a 2 s sync, accepted old disks took it for absent and elected a leader without its writes. | The operator acted only after every disk was fast again. | No timeout is long enough. A longer log that was reported at the command or later blocks the election until the next command. |
| A member with writes that the operator gave up imported over them, if the new leader's log had more uncommitted entries than those writes. | Every copy was of an idle cluster. | `RecoveryEntry` also has the term of the entry before it. The model checks that. |
| A read could evict a wrong resident value just before a compare. That member then used the digest although its disk had the value, and could differ from the others. | No test used two values with one digest. | The digest is used only after the disk and the peers have failed. |
| All values that end in their own CRC32C compared as equal to a lost one. | The same | That digest decides nothing. |
| A restart released a quarantine that had the last copy of a superseded value. | The test had only a current value. | The member reads all its values once before it deletes a quarantine. |
| A lost value failed every backup until a compaction, even after its key was replaced. | The test compacted first. | The backup marks that history as compacted. |

## Liveness failures in 3 of 16,000 simulator seeds

The seeds reproduce at commit 727cfd4. None violated a safety property.

| Seed | Cause | Result |
|---|---|---|
| 1799421609876 | The product. The leader sent `MessageForeignDisk` to an accepted disk, which ignores it only until its promotion. One arrived 188 ms after that and made the verified disk stale, and the leader had failed. The earlier test of a delayed message had no accepted disk. | The leader sends none to an accepted disk. An older message names another generation, because acceptance draws one. `TestDelayedMismatchedDiskMessageKeepsAcceptedDiskPromoted` |
| 1799421610803 | The simulator's operator. After a power loss beside a foreign copy, status named the correct command. The copy was from cluster version 1 and stored no generation, so the operator did not classify it as foreign, and refused. | As in the core, an empty list stands for the directory's nonce. `TestOperatorRecoversPowerLossBesideCopyWithFirstGeneration` |
| 1799421609337 | The product. Accepted old disks elected a member whose sequenced channels were stalled. Each of its terms added an entry that no peer received, so only its log could win. Each term also extended the acceptance, which kept the two intact members from electing one of themselves. | A poll says where the entries of those terms start, as described below. `TestOldDisksReplaceLeaderThatCannotReplicate` |

The earlier scripted tests of old disks had no leader with stalled channels. The options for the third case were:

| Option | Result |
|---|---|
| Ignore a leader that has failed, or use a timeout | It can have the only copy of a write. The model has the counterexample for ignoring it. |
| Stop extending the acceptance | Rejected untested: it takes 10 s, and if the others need the acceptance, the next command elects the same member. |
| Ignore trailing entries without a command in any log | Rejected untested: after a restart a member cannot tell whether it committed them. |
| Chosen: a process reports the start of the uncommitted entries that it appended as a leader of old disks | It appends no request until one of them commits. A candidate that has the preceding entry therefore has all its writes. Votes still compare whole logs. |

The model lets that report arrive at any later time, and found no violation in 1.8 million states with two elections. The first tests passed
without the check of the preceding entry, because the members remembered the longer log from before the election. `TestUncommittedRecoveryDoesNotHideEarlierWrite` restarts them.

If the stalled member alone has earlier entries, no other may win. That includes the entries that it appended before its own restart. Its status then
reports `stop_member`: `TestStalledLeaderWithOnlyCopyOfWriteNeedsOperator`.

## Left as it is

- A lost value and a different operand can still share a digest: by chance once in 2^32, and always if both end in a CRC32C after one
  header. To decide nothing would stop a cluster for good whenever its replay has a successful compare of a lost value. A longer digest costs memory for every version.
- A backup still fails for a lost current value. Without the key it would look complete, and restore a state that never existed.
- A follower drops a batch of an unknown version. No checksum can show that the version byte is intact, and to exit would let one leader stop all followers.
- Two machines of one member were first detected by the incarnations in consensus messages. In one of three runs, one machine lost each
  session before it had sent any. The transport now counts replaced sessions.

## The model

It now draws a generation at the first vote or contact with a leader, as the code does. No exhaustive search found a violation. Three voters with
any two faults grew from 33 to 86 million states. A new draw after each process crash made the case with unsynced state exceed 200 s instead of 1 s,
so a reboot stands for that.

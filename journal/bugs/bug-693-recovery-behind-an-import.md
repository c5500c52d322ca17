# Bug 693: a recovery elected a log that was behind a voter's import

**Found by** a model tester.

**Symptom.** After a power loss, an old copy and a member with an interrupted import were running. `accept-unverified-disks` reported a leader, but nothing committed.
The outage continued when the third member returned with every write, and status advised a restore from the old copy.

**Cause.** The importer voted by its old log. It accepts no entry until its import ends, and the copy could not be its source.
The copy's uncommitted recovery entry then won every election by its term.

**Fix.** An importer votes for no log that ends before the newest entry that it has imported, and reports that entry in polls.
If no running voter has it, status does not count the importer, and asks for the other members or a restore.

**Tests.** `faults.TestRecoveryElectsNoCopyThatIsBehindAnImport` and `internal/consensus/raft/imported_entry_test.go`. The tester's script expects writes after the command, which is now refused; with the third member started, every write is back.

A copy that other voters had elected still got the importer's vote from then on, because of its term. A candidate now counts no importer whose newest entry a recovery in its own log gave up.
`raft.TestImporterDoesNotReelectLogBehindItsImport` shows it. `model/abandoned_entries.go` checks both rules, and has a counterexample for the first one alone.

**Cost and limit.** A poll has two more optional fields, which earlier releases ignore. An importer of such a release votes by its old log and reports no imported entry, so no peer can correct that.
The command now refuses such a voter (bug 712). `raft.TestImporterOfEarlierReleaseElectsNoLogBehindItsImport` is the expected failure for the command of an earlier release.

**Closed in 0.5.0**, which [runs only at cluster version 3 or higher](../migration.md). The expected failures went with the code for earlier versions.

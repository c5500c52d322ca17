# Bug 2603: a voter that no peer can dial stays out after its cluster loses the quorum (partly fixed)

- **Found by** a model tester of the third fix of [bug 1200](bug-1200-copied-directory.md), which caused it. No release has it.
- **Symptom.** A recreated container waited for a dial, because its name resolved to an old address. Another voter died, and the remaining two accepted no write (2 of 2 runs). The status advised emptying the directory, which had the second copy.
- **Cause.** A serving peer's response counted as a report of a session. Those are final after five queries, and a dead peer withdraws none.
- **Fix** (`formation/location.go`). The rule has its own state. It ends once one voter has answered five times without serving, and none has served meanwhile.
  The status advises moving the directory away, only while the other members accept writes.
- **Test.** `formation.TestVoterOnNewHostNeedsDialOnlyWhileItsClusterServes`.
- **Cost.** After those five queries, a waiting copy that reaches itself at the listed URL joins too, as one that starts during the outage already does (bug 1200).
- **Open.** The voter now connects, but no leader has verified its disk. The cluster therefore needs the dead voter or `accept-unverified-disks`, which restored service in 1 of 1 runs.
  That is bug 1508 and has its expected failure. The wait for a dial widens its window from about a second to the lifetime of the old DNS answer. Without the wait, a copy loses writes.

# Bug 638: `accept-unverified-disks` succeeded on the word of a leader without a quorum

**Found by** a model tester.

**Symptom.** Both followers of three lost power, one returned, and the command ran at once. It reported a leader and exited with 0, but the cluster had none until the command was repeated.

**Cause.** The old leader had not stepped down yet, and any named leader ended the command.

**Fix** (`cmd/steadykv/member.go`). The command goes on while an endpoint's member is unverified and not promoted.

**Test.** `TestRecoveryCommandOutlastsALeaderWithoutQuorum`.

**Cost.** In a cluster that has a quorum, the command can wait up to `--leader-timeout` for such a member.

# Bug 2671: two voters with stalled channels delayed the recovery of the other three (fixed)

- **Found by** a model, with simulator seed 1799810000067 at 6da192a8. It was not tried on real processes. No safety check failed.
- **Symptom.** Two of five voters had stalled channels and the longest logs, and one of the others had an unverified disk. Nothing committed for 10 s, although the operator followed the status at once.
- **Causes.** Status asked for `accept-unverified-disks` only when a fourth leader without a commit began, and each failed leader first declined for 1.7 s.
  The command then elected nobody. One of the two still received the other's entries, and counted those of the latest term as possibly acknowledged, so the operator had to stop both in turn.
- **Failed attempt.** With only the first cause removed, the second member stopped too late.
- **Fix.** `hasStalledLeaders` holds from the end of the third leader. A resignation has the leader's commit index, so its followers know as well as it does which entries were not acknowledged (`observeResignation`).
- **Cost.** Status asks for the operator one election earlier, also if the fourth leader would commit. The field exists in every release, and a resignation without it has its earlier effect.
- **Test.** `raft.TestOperatorReplacesStuckLeadersAfterTheirThirdResignation` fails without either part, as does the seed with only the first. No rule for votes or commits changes, and `model/` has no resignations.

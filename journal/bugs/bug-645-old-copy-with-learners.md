# Bug 645: an old copy of a sole voter led the learners that had become voters

**Found by** a model tester. It was a gap in the fix of [bug 113](bug-113-sole-voter-disk.md).

**Symptom.** The copy was from between `member add` and the promotions. After a reboot of all three members it started first. The others followed it in a reused term,
and every endpoint returned old values and acknowledged writes at old revisions.

**Cause.** Every known peer was excused, learners too, and a running member ignored their commit indexes. A peer that was starting answered with its first membership.

**Fix** (`internal/node/member/deferred_learners.go`, `formation.Directory.LacksPromotion`). A sole voter has no session with a learner until that has described its log, in an answer or a dial.
It exits if the description proves a committed promotion, or a commit beyond its own log at the start. The second test ends with the first link, because that peer can relay.
After a reboot it also waits for the learners that `--initial-cluster` lists. A starting member answers with its log's membership and commit index.

**Tests.** `TestCopyOfSingleVoterDoesNotLeadItsPromotedLearners`, `TestSingleVoterWithLearnerServesAfterRestartAndReboot` and `formation.TestOnlyCommittedPromotionOutdatesSingleVoter`.
Scripts also passed with learners of both releases, a damaged, wiped or moved learner, a link cut in one or both directions, and 20 crashes under load.

**Cost.** After a reboot, a sole voter stays `forming` while a learner of `--initial-cluster` is down, until the flag is corrected. An unlisted learner does not hold it back.

**Limits.** With flags that list no learner, the copy serves until one returns, as in bug 113. A single promotion that the learner does not know to be committed
equals one that the voter lost in a crash, so the voter leads. Releases before 0.4.0 report no commit index, so their answers prove only two or more promotions.

**Failed attempt.** A build waited after a reboot for every learner in the log. The expected-failure test passed, but `TestSingleVoterWithLearnerServesAfterRestartAndReboot` failed:
a sole voter whose learner had never started did not serve, so the learner could not be removed either. A failed `kubeadm join` and a reboot lead there.
That member has the same disk, flags and messages as the copy.

**Second fix.** The [host record](../host-record.md) shows the promotions, so these limits hold only for an image of the whole machine (`TestCopyOfSingleVoterDoesNotServeWhileItsPromotedLearnersAreDown`).

**Why only an outage is left.** The image has the files, flags and messages of a sole voter that has rebooted while its learners are down. A rule therefore serves in both histories, which is this bug, or in neither, which is the failed attempt.
An override by the operator would end that outage, but a learner's failure would still stop a cluster whose only voter is intact, and the operator could still start the image. That variant has not been built.
An image from just before the addition lists no learner, so [bug 113](bug-113-sole-voter-disk.md) would remain.

**Review.** A model reviewer found that this proves only "wrong answer or outage". It does not exclude waiting with an operator's override, so that is left to try.

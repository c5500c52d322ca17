# Bug 406: calls through the proxy hang or fail when one member does

**Found by** the model testers `record` and `proxy`.

**Symptom.** A write with an expired token waits for a hung member. A Txn that reads a range between two writes to it fails if its first response is lost.

**Cause.** One member's denial says nothing about the copy at the hung member, which may have been authorized earlier. And a repeated Txn was answered only
from the states before and after its revision.

**Fix.** After a denial, the proxy retires the request ID: a command without effect takes the ID's place in its slot, unless the write came first. Only then is the
denial returned. The session's secret authorizes that call, and a member checks it before it proposes. A repeated read hides the changes of its revision from its own step on.

**Cost.** One log entry for each such denial. The command needs cluster version 3; before that, the write still waits for the hung member.
A write that was applied at the hung member before its token expired also waits for that member, or times out.

**Tests.** `TestWriteWithAnInvalidTokenIsRejectedWhileAMemberHangs`, `TestOnlyAnUnappliedWriteOfAKnownSessionIsRetired`, and `TestStoreMatchesModel`, which no longer excuses
a repeated Txn with several operations. The three scripts pass.

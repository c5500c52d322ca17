# Bug 406: calls through the proxy hang or fail when one member does

**Found by** the model testers `record` and `proxy`.

**Symptom.** A write with an expired token waits for a hung member. A Txn that reads a range between two writes to it fails if its first response is lost.

**Cause.** One member's rejection says nothing about the copy at the hung member (`hedging/call.go`). The store has no state from the middle of a revision,
from which a repeated Txn could be answered (`mvcc/repeat.go`).

**Open.** No fix has been attempted. The first needs a rejection that also retires the request ID; the second, a repeated read that overlays the Txn's earlier steps.

**Test.** `TestWriteWithAnInvalidTokenIsRefusedWhileAMemberHangs` is an expected failure.

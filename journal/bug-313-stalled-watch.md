# Bug 313: a watch stalls without an error

**Found by** model testers of 04687cf.

**Symptom.** During a backfill a watch stops at a large revision. A progress request is lost when its stream becomes a relay.

**Cause.** `watch/remote.go` refuses a revision that needs several pieces, and the handover of `watch/detach.go` has no pending requests.

**Open.** No fix has been attempted.

**Test.** `TestDetachKeepsAnUnansweredProgressRequest` is an expected failure.

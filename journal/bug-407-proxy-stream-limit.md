# Bug 407: proxy streams beyond the members' `--max-concurrent-streams` hang

**Found by** the model testers `reports` and `kubernetes`.

**Symptom.** Further streams get neither a response nor an error, and the proxy takes healthy members for silent.

**Cause.** All callers share one connection to a member, whose streams beyond the limit wait without a bound, pings included (`grpcclient/connection.go`).

**Open.** No fix has been attempted. It needs further connections to that member, or a reserve for calls and a refusal of streams.

**Test.** `TestStreamBeyondTheLimitOfTheMembersIsAnswered` is an expected failure.

# Bug 407: proxy streams beyond the members' `--max-concurrent-streams` hang

**Found by** the model testers `reports` and `kubernetes`.

**Symptom.** Further streams get neither a response nor an error, and the proxy takes healthy members for silent.

**Cause.** All callers share one connection to a member, whose streams beyond the limit wait without a bound, pings included (`grpcclient/connection.go`).

**Fix.** Streams take at most half of that connection. Further ones use overflow connections to the same member (`upstream/overflow.go`), each of which
is pinged while it is silent, and closes with its last stream.

**Cost.** With that flag, more connections. Beyond 1,024 to one member, streams fail with `ResourceExhausted`. Unary calls beyond the limit still wait their turn.

**Test.** `TestStreamsBeyondTheLimitOfTheMembersAreServed`, with limits of 1 and 10, and a member that hangs. Both scripts pass.

# Bug 746: the proxy closed watches whose expired JWT a 0.2.0 member could not confirm

- **Found by** a model tester.
- **Symptom.** During 1.5 s faults of two of three members, established watches of clientv3s with passwords closed with a nil error.
- **Cause.** Release 0.2.0 rejects a watch with the error of the read that should confirm its denial. The relay took that `Unavailable` reason as final.
- **Fix.** The relay treats such a rejection as the loss of its upstream, and creates the established and the new watches on the next one. A member's relay shares that code.
- **Test.** `TestUnconfirmedRejectionMovesTheWatch`. On real processes with 60 clients and two 0.2.0 members, 47 watches closed before, and none after.
- **Cost.** The stream waits until a member can check its token.

With two 0.2.0 members and a quorum loss of 16 s, the retries raised the proxy's CPU time for 54 streams from 1.4 to 3.6 s, in one run each.

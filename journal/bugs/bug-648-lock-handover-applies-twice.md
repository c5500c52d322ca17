# Bug 648: the proxy's handover of a waiting Campaign was applied twice

- **Found by** a model tester, in an attempt to fix bug 610 for the proxy.
- **Symptom.** If the member was cut off during the handover, a successful Campaign later reverted an acknowledged Proclaim, or made a resigned candidate lead. A restart of that member reordered the waiters.
- **Cause.** The proxy repeated the plain call on a member, and then on another. Each ran its write without a request ID.
- **Fix.** The handover (in the commit "Follow a restore to one member, ...") is undone, so that part of bug 610 is open again. A second attempt should let the member only wait for an existing key.
- **Test.** None of its own, because the code is gone. `TestWaitingLockOnProxyOutlastsItsJWT` is an expected failure again.

# Bug 768: a password client left its lock key after its JWT had expired

**Found by** a model tester, after the fix of bug 610. Release 04687cf has it too.

**Symptom.** A `Lock` of clientv3 with a password timed out in the proxy. Its key stayed, and blocked the lock for as long as the session lived.

**Cause.** The proxy obtained no ticket for such a client, because it logs in again. But it does so only to repeat a call, and the deletion used the expired JWT.

**Fix.** Every JWT with an expiry gets a ticket.

**Test.** `auth.TestProxyDeletesKeyOfCanceledPasswordClientAfterItsJWTExpires`.

**Cost.** One more read for each such waiter.

# Bug 616: idle JSON watches get JSON renewals refused

**Found by** a model tester of the clients.

**Symptom.** On a member with 2 GiB, 1,348 watches made every JSON renewal fail with HTTP 429, and its lease expired.

**Cause.** Renewals shared the watches' budget, and one HTTP call exceeds the share that is reserved for a light connection.

**Fix.** Renewals in a body of known length count as working calls, since the fix of bug 303.
A renewal stream without `Content-Length` has a class of its own, which may use the last quarter of the budget as they do.

**Test.** `TestJSONWatchesCauseNoRejectedRenewal`.

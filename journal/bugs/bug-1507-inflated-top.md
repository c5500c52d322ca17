# Bug 1507: a client can inflate its calls in `top` (open)

**Found by** a model, and first recorded in [the final check](../final-check.md).

**Symptom.** One put with the metadata `steadykv-rejected: 4096` counts as 4,097 calls in `steadykv top`. Admission is not affected.

**Cause.** A proxy reports its own rejections in that field, and a member cannot tell a proxy from a client.

**Why no member can check it.** A proxy has no credential that a client lacks. Any client can run `steadykv proxy`, flood it, and so send the same bytes with a true count.
Requiring the field `steadykv-proxy` would pass the test, and change nothing. Ignoring the count would hide the floods that proxies reject. A client can blame only its own user and peer address.

**Test.** `quota.TestTopCountsNoRejectionsThatADirectClientDeclares`, an expected failure.

# Bug 1507: a client can inflate its calls in `top` (open)

**Found by** a model, and first recorded in [the final check](../final-check.md).

**Symptom.** One put with the metadata `steadykv-rejected: 4096` counts as 4,097 calls in `steadykv top`. Admission is not affected.

**Cause.** A proxy reports its own rejections in that field, and a member cannot tell a proxy from a client.

**Fix.** None was tried. Ignoring the field would hide the floods that proxies reject.

**Test.** `quota.TestTopCountsNoRejectionsThatADirectClientDeclares`, an expected failure.

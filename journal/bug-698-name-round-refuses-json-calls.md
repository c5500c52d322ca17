# Bug 698: a short cut of a member's peer links fails JSON calls (open)

- **Found by** a model tester of the second fix of [bug 629](bug-629-name-clients-stay-on-cut-off-member.md), which caused it.
- **Symptom.** A member had clientv3s of a DNS name and 10 JSON puts a second. In a cut of 1.5-3 s, 8 puts got `connection refused`; before that fix they waited and succeeded.
  Two cuts of 4 s between all five members refused 39.
- **Cause.** The member closes its listener for 0.8 s, so that the dialers of the name try its next address. A refusal precedes the client's first byte, so it cannot spare JSON clients.
- **Open.** That fix stays, because the old bug was worse: without it the tester lost 20 of 20 renewed leases, and with it none. A refused call was not applied, and is safe to repeat.
- **Not built.** Waiting 3 s before the first refusal on a listener with JSON clients. Longer cuts would still fail calls, and a renewed lease of 5 s may have only 3.3 s left.
- **Test.** `TestShortCutFailsNoJSONCallBesideAClientOfAName` is an expected failure.

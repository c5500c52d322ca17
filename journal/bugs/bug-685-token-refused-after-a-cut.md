# Bug 685: a member that returned from a long cut refused simple tokens that were in use

- **Found by** a model tester. 04687cf has it too.
- **Symptom.** After a cut that outlasted `--auth-token-ttl`, the member answered `invalid auth token` for about 0.1 s. After so long a loss of the quorum, a proxy's watches ended with that error.
- **Cause.** Only the first refusal of a process waited for the peers' lists of uses, any one list ended that wait, and peers that did not serve were not asked.
- **Fix.** A member reads the list of every peer that it hears. For 3 s after it has started or was unavailable, it refuses an expired token only once it has read each of them within 5 s (`api/token_imports.go`).
- **Test.** `TestReturningMemberAcceptsTokenThatWasUsedElsewhere`, which depends on a race and failed in one of two runs without the fix. The tester's three cases pass.
- **Cost.** The refusal of an expired token can then take 3 s, or half of its call's timeout. A first version caused bug 700.

# Bug 700: healthy members never refused an expired token, so its client did not log in again

- **Found by** a model tester. The first fix of bug 685 had caused it.
- **Symptom.** With a one-way cut of a peer, or a peer on 0.2.0, every call with an expired simple token and a timeout under 3 s timed out.
- **Cause.** Each call waited 3 s of its own for that peer's list of uses, and only a complete wait ended the waiting.
- **Fix.** A member waits only within 3 s after it has started or was unavailable itself, and for at most half of a call's remaining time. Since bug 777, that half applies only to clientv3 and proxies.
- **Test.** `TestExpiredTokenIsRejectedDuringAOneWayCut`.
- **Cost.** A healthy member can refuse a token that was used only on a peer that it could not read for a TTL.

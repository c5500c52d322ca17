# Bug 716: with a short token TTL, a returning member refuses tokens in use

- **Found by** a model tester. It is a remainder of bug 685.
- **Symptom.** With `--auth-token-ttl=4`, a member refused such a token for 0.4 s after 10 of 16 cuts of 7 s. With a TTL of 15 s it did after none of 8.
- **Cause, by reading.** A fetch of the peers' uses that began at the cut is answered after it. The uses are dated from the request, so they have already expired.
- **Fix.** A fetch that took over a quarter of the TTL does not advance the cursor, so it is repeated. A refusal also waits for an import that is no older than that.
- **Test.** `TestReturningMemberAcceptsTokenWithAShortTTL`.
- **Cost.** With a TTL under 20 s, a member that has just returned delays the refusal of an expired token more often, still by at most 3 s.

# Bug 1696: a pod whose own status kept failing waited for its whole grace period (fixed; in no release)

- **Found by** a lead of a model tester.
- **Symptom.** It kept its last refusal, although it was no longer needed.
- **Cause.** It asked no other member until its own had answered.
- **Fix.** Another member's approval ends the wait. If no member answers, the refusal holds.
- **Test.** `TestPodStopCheckNeedsNeitherOwnNameNorOwnStatus` in `cmd/steadykv`.

[Bug 1672](bug-1672-stop-of-the-only-relay.md) has the change that it shares with other bugs.

# Bug 2221: a needed pod without its own status stopped after 30 s

- **Found by** a model tester of the operator's tools. No release has the bug.
- **Symptom.** With one of three pods down, a terminating pod whose client port took no connection stopped, although `can-stop` refused on the third.
- **Cause.** The fix of [bug 1696](bug-1672-stop-of-the-only-relay.md) used the other members' approvals, but discarded their refusals.
- **Fix.** Without its own status, a pod takes the refusal of a member that hears it as a voter. A pod that no peer hears still stops after 30 s, because its stop changes nothing.
- **Test.** `TestPodStopCheckNeedsNeitherOwnNameNorOwnStatus` in `cmd/steadykv`. One of its cases required the discarded refusal, and now requires the opposite.

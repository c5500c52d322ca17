# Bug 1695: a needed pod stopped if DNS was down at SIGTERM (fixed; in no release)

- **Found by** a lead of a model tester.
- **Symptom.** It stopped after 30 s.
- **Cause.** It read its own status through its DNS name.
- **Fix.** It connects to its listen address, and still verifies the certificate for its name.
- **Test.** `TestPodStopCheckNeedsNeitherOwnNameNorOwnStatus` in `cmd/steadykv`.

[Bug 1672](bug-1672-stop-of-the-only-relay.md) has the change that it shares with other bugs.

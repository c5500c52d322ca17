# Bug 2360: a progress signal ended the stream of a 0.5.0 source (fixed)

- **Found by** a model tester, with real processes. The fix of bug 1412 caused it.
- **Symptom.** If a response needed 20-30 s, a member received values from a 0.5.0 source twice: 195 s and 30.4 MB instead of 130 s and 20.3 MB.
- **Cause.** That source counts a progress signal as an acknowledgement, and closes a stream with more acknowledgements than responses.
- **Fix** (`snapshot/client.go`). Below cluster version 5, a receiver sends progress signals only after one of its streams has timed out without them.
  The tester's case then took 132 s and 20.3 MB (one run).
- **Rejected.** Acknowledging a response early instead of signalling drifts: signals every 20 s overtake responses of 28 s.
  A follower does not know the release of another follower, and 0.5.0 refuses a request with another field.
- **Cost.** Below version 5, the first response that needs over 30 s loses 30 s. After that, a 0.5.0 source gets the signals too, until the receiver restarts.
- **Test.** `snapshot.TestImportBelowClusterVersion5RepeatsAtMostOneResponse`.

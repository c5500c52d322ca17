# Bug 1412: a catch-up never advanced if one response needed over 30 s (fixed)

- **Found by** a model.
- **Symptom.** Behind 160 KB/s, a member did not import a value of 5 MB in 150 s.
- **Causes.** The source ended a stream after 30 s without an acknowledgement, and the receiver acknowledged only whole responses. The receiver's own timeout of 5 s saw only whole frames of 128 KiB, so it failed below 26 KB/s.
- **Fix.** A receiver whose bytes still arrive sends a progress signal after 20 s without an acknowledgement (`snapshot/client.go`). Service connections carry frames of 16 KiB, several in one write.
  The same import now takes 71 s (one run each, with real processes).
- **Rejected.** The source could watch its own writes, but a TCP proxy or a tunnel can buffer a whole response.
- **Beside 0.5.0.** Its source takes the signal for an acknowledgement, which became bug 2360. Both ends need this release for the fix.
- **Tests.** `snapshot.TestImportFinishesIfOneResponseOutlastsTheReceiverTimeout` and `transport.TestServiceReadReturnsBeforeALargeWriteHasArrived`.

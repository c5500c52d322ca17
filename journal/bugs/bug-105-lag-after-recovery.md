# Bug 105: recovered members stayed unavailable

- **Found by:** the model tester `leads`.
- **Symptom:** Members under a leader did not serve until they restarted.
- **Cause:** The lag meter kept the applied index of a peer whose writes were given up.
- **Fix:** After a recovery, samples are lowered to what the current leader and its promoted followers have reached.
- **Test:** `replica.TestAbandonedPeerCausesNoLag`.

# Bug 210: a TLS file that was unreadable once was never loaded

- **Found by** the model tester `access`: a revoked client stayed in after the list's owner was corrected.
- **Cause:** a failed reload recorded the file as loaded, and `chown` changes neither its size nor its modification time. Handshakes also waited for the disk without a limit.
- **Fix:** each handshake repeats a failed reload. It waits for at most 0.5 s for one set of files, and not at all while an earlier check hangs.
- **Tests:** `TestFailedReloadIsRepeated`, `TestHandshakesDoNotWaitForAHungDisk`.
- **Cost:** a goroutine for each check. While the disk hangs, the previous files stay in use.

# Bug 204: members died of SIGPIPE once the reader of their log was gone

- **Found by** the model tester `reports`.
- **Cause:** Go ends a process whose write to standard output or error fails with `EPIPE`.
- **Fix:** members and proxies ignore SIGPIPE. A failed log output no longer stops the later ones.
- **Test:** `TestProcessOutlastsTheReaderOfItsLog` in `test/faults`.
- **Cost:** lines for the closed output are lost.

# Bug 1245: a user's key ran as shell code in a suggested command (fixed)

- **Found by** a model tester. The advice for a corrupt value had `etcdctl del "KEY"`, so a key with `$(...)` ran with the operator's credentials, and one with `$backup` deleted another key.
- **Cause.** The key was quoted for Go. The paths and member names in four other suggestions were not quoted at all.
- **Fix.** `shell.Quote` formats each such argument. A key that begins with `-` follows `--`, and one with a NUL byte gets no command.
  The usual `'\''` was rejected: a JSON log doubles its backslash, which inverts the quoting of the rest. `$'...'` with octal escapes has no inner quotation mark.
- **Tests.** `shell.TestShellReadsAQuotedWordAsItsText` passes seeded random bytes through bash, also as copied from a JSON log. `mvcc.TestRemedyHasTheKeyAsOneLiteralArgument` checks the advice.

# Bug 1460: a rise during the move into `member` is missing from the format file

**Found by** a model developer, who read the code for what assumed that cluster version 4 is the highest. No release had it.

**Symptom.** A directory of version 3 moves into `member` at version 4. If the version rose to 5 just then, its format file kept version 4, so release 0.5.0 would not have refused it unchanged.

**Cause.** The move copies the format file before it stops other accesses, because that file could no longer change.

**Fix.** The move and a change of the format file exclude each other. Only a write of the log that changes the format waits.

**Test.** `TestRiseDuringMoveReachesTheFormatFile` fails without the fix.

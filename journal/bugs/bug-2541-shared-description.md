# Bug 2541: concurrent dials appended a checksum to one array (fixed)

- **Found by** a model that ran `test/backup` with race-instrumented servers. Four tests of restore drills failed.
- **Cause.** A member that stops beside another cluster repeats the dial to each peer at once. Each call appended the checksum to the spare capacity of the same description.
  All wrote the same bytes, so no wrong message is known.
- **Fix.** `writeDescription` clips the slice first, also for a member's own description. The other callers of `appendChecksum` own their buffers.
- **Test.** `transport.TestRepeatDialDoesNotWriteToTheArrayOfItsDescription` fails without the fix.

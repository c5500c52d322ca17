# Bug 1573: `backup run` ignored SIGTERM and logged nothing while its directory hung (fixed)

- **Found by** a model tester who paused the daemon of a FUSE mount.
- **Cause.** No context ends a system call, and `Writer.Run` waited for all its goroutines. A timeout was logged only after the call returned.
- **Fix.** `Run` waits 1 s for its canceled goroutines, and then returns. A timer logs an increment that has not ended after 30 s. A signal also ends the creation of the directory at the start.
  Abandoning each blocked call in `Directory` was rejected, because every retry would leave another thread behind.
- **Test.** `backup.TestStopEndsWriterWhoseLocationHangs`, in which a named pipe blocks the read.
- **The tester's script** passed in 1 of 3 runs, with an exit after 16.0 s. In the others the process printed its error, but the kernel did not release it, even after SIGKILL.
  In the one that was inspected, the main thread had exited, and another was in an uninterruptible `fsync` that FUSE had not answered. No program can end that.

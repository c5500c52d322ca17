# Bug 640: moved watches are canceled if the next member has no room (open)

- **Found by** a model tester of the core, from a suspicion.
- **Symptom.** Two members with 128 MiB each held 8,000 watches. When one stopped, 3,941 of its watches ended with `too many requests`.
- **Cause.** A resumed watch is admitted like a new one, and clientv3 takes a rejection as final.
- **Open.** No fix was built. Admitting it would exceed the budget, and a request does not show that it resumes. Ending the stream instead would make all its other watches resume in a loop.
- **Test.** `TestResumedWatchIsNotRejectedForMemory` is an expected failure.

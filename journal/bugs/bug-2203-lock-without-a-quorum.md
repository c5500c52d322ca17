# Bug 2203: a waiting Lock ends 6.5 s after its member loses the quorum, not 3 s

- **Found by** a model tester. 0.5.0 has it too.
- **Symptom.** On a follower that was cut off, `Lock` returned `Unavailable` after 6.5 s, and `Observe` after 3.5 s. The client could not repeat the call elsewhere meanwhile.
- **Cause.** The failed call waited 3 s for the deletion of its key, which could not commit.
- **Fix.** After that error the deletion continues in the background at once. The tester's script then measured 3.6 s.
- **Test.** `lockservice.TestCallWithoutAQuorumDoesNotWaitForItsDeletion`.

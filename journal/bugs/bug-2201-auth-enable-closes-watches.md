# Bug 2201: `auth enable` silently closes the watches of a client with a password

- **Found by** a model tester, in a record of random faults. 0.5.0 has it too, and etcd does not.
- **Symptom.** A client got its password before auth was enabled, as a rollout without downtime requires. At the next event its watch channels closed without an error.
- **Cause.** clientv3 gets no token while auth is disabled, and cannot add one to an open stream. The member canceled the watches of that stream, and clientv3 hides a cancellation.
- **Fix.** The member ends such a stream of clientv3 instead, without its queued responses. The client logs in and resumes, or reports the rejection if it has no credentials.
  The first version also ended the next stream of a client without credentials, for ever. So it applies only to a stream that has had a permitted watch.
- **Remains.** Idle records belong to a user, so a watch that has been idle since before a compaction ends as compacted there.
- **Test.** `auth.TestWatchesOfAClientWithAPasswordContinueAfterAuthEnable` fails without the fix, directly and through the proxy.

# Bug 2201: `auth enable` silently closes the watches of a client with a password

- **Found by** a model tester, in a record of random faults. 0.5.0 has it too, and etcd does not.
- **Symptom.** A client got its password before auth was enabled, as a rollout without downtime requires. At the next event its watch channels closed without an error.
- **Cause.** clientv3 gets no token while auth is disabled, and cannot add one to an open stream. The member canceled the watches of that stream, and clientv3 hides a cancellation.
- **Fix.** The member ends such a stream of clientv3 instead, without its queued responses. The client logs in and resumes, or reports the rejection if it has no credentials.
- **Second fix.** A model tester still saw channels of the proxy and the Go package close just after restarts. A member that relayed such a stream did not tell its peer that the client was clientv3, and now does.
  `auth.TestRelayedStreamOfAProxyEndsForALoginAfterAuthEnable` fails without that. The check of each watch now makes the decision too, which by reading also covers the held watches of a resuming stream.
- **Remains.** [Bug 2352](bug-2352-idle-watch-across-auth-enable.md) was the case of a watch that has been idle since before a compaction.
  A client without credentials now gets consecutive rejections, as at any reconnection, and so risks [bug 2140](bug-2140-consecutive-rejections.md).
- **Test.** `auth.TestWatchesOfAClientWithAPasswordContinueAfterAuthEnable` fails without the fix, directly and through the proxy.

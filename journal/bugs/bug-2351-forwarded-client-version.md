# Bug 2351: clientv3 3.5.7 gets an event from before its start revision

- **Found by** a model tester that read the fix of bug 1274, which caused it. No release has it.
- **Symptom.** A member of 0.5.0 forwarded a watch from revision 33 to a newer one, which answered a progress request with 32. After a move, the watch got the event of revision 32.
- **Cause.** The newer member took each API version from 3.6 on as proof that the client resumes after a progress revision. Earlier members forward every clientv3 as `3.7.0`.
- **Other triggers.** The version comes from etcd's `api` module, not from the client's. A model built clientv3 3.5.7 with that module at 3.6.4, and it had `3.6`. So has 3.6.0-alpha.0, whose source also resumes at the progress revision.
  Neither compiles with the module at 3.7.4.
- **Fix.** Only 3.7 or later without a patch number is such a proof, in a member and in the proxy. A member forwards `3.7` or `3.5`. Every other client gets that progress only if its revision does not change the watch's range.
- **Cost.** clientv3 3.6 keeps the open part of bug 1274, as does every client behind a forwarding member of 0.5.0.
- **Test.** `serving.TestOnlyAnUnambiguousVersionResumesAfterProgress` fails without the fix. The tester's script passes with it.

# Bug 690: a cut-off member refused `/livez` on ::1

- **Found by** a model tester of the clients.
- **Symptom.** With a wildcard listener and a clientv3 of a DNS name, 13-16 of 200 probes of ::1 failed, and none of 127.0.0.1.
- **Cause.** A listener that refuses connections kept only 127.0.0.1 open. Since an earlier fix, cut-off members refuse too.
- **Fix.** It also keeps ::1 open, if the machine has that address. No probe failed in two runs.
- **Test.** `frontend.TestRejectingListenerKeepsBothLoopbackAddresses`.
- **Cost.** One descriptor during a refusal.

# Bug 692: after a kill, a clientv3 watch gets a write from before its creation (open)

- **Found by** a model tester, first in a record of random faults. 04687cf and etcd 3.7.4 have it too.
- **Symptom.** A watch without a start revision has received nothing when its member is killed. It then gets the last revision before its creation. There is no gap or duplicate.
- **Cause.** clientv3, also 3.7.4, resumes such a watch *at* its "created" revision. That request equals the one of a new watch from that revision, which must get the event, so only the first member can help.
- **Attempt.** A progress response after each such creation made the tester's script pass. But clientv3 passes it on: every such watch began with a response without events,
  and `etcdctl watch` printed `progress notify: 2`. A program that waits for a change with `<-client.Watch(...)` would continue at once, without any fault. That is worse, so it was not kept.
- **Not tried.** A "created" revision one higher would resume exactly, but a program that reads it with `WithCreatedNotify` and continues after it would lose an event.
- **Test.** `faults.TestIdleWatchGetsNoEarlierWriteAfterAKill` is expected to fail. `faults.TestFirstResponseOfAWatchIsItsFirstEvent` fails with the attempt.
- **Not affected.** A watch with a start revision, and a graceful stop of a member or the proxy (bug 682).

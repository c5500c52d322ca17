# Bug 692: after a kill, a clientv3 watch gets a write from before its creation (open)

- **Found by** a model tester, first in a record of random faults. 04687cf and etcd 3.7.4 have it too.
- **Symptom.** A watch without a start revision has received nothing when its member is killed. It then gets the last revision before its creation. There is no gap or duplicate.
- **Cause.** clientv3, also 3.7.4, resumes such a watch *at* its "created" revision. That request equals the one of a new watch from that revision, which must get the event, so only the first member can help.
- **Attempt.** A progress response after each such creation made the tester's script pass. But clientv3 passes it on: every such watch began with a response without events,
  and `etcdctl watch` printed `progress notify: 2`. A program that waits for a change with `<-client.Watch(...)` would continue at once, without any fault. That is worse, so it was not kept.
- **Second attempt.** A "created" revision one higher passed both tests below. But a program that continues after that revision loses an event without any fault:
  a watch through etcd's `grpc-proxy` 3.7.4 missed its first put in 2 of 2 runs, and in 0 of 2 without the attempt.
- **Why no response can fix it.** The kill can follow the "created" response directly, so that response must set the resume revision. clientv3 takes it from the header's revision
  or from the last event. A program with `WithCreatedNotify` receives both, and that option is not sent. So the response needs a revision that is too high, or an event from before the creation.
  Only a "created" revision that has no matching change avoids both. If the latest one has such a change and no write follows, the member must add a revision without a change.
- **Third attempt: an empty revision.** The commit "Prototype empty revisions for clientv3's resumption" commits one before it creates such a watch, at most one after each write. Both tests below then passed,
  and so did Kubernetes' storage suite, whose watches name a start revision. But a put, a watch and a put then give revisions 2 and 4, without any fault, and every other watch of those keys sees 3 missing.
  With one more client that opened such a watch each second, etcd's own validator rejected the history as not linearizable, for both its etcd and its Kubernetes traffic (one run each, without the part for bug 130).
  It accepted both when only the empty revision was left out. So each program that counts revisions to find a gap would get a false alarm in plain use, to save another one real event after a kill. It was removed.
  No load was measured, because no speed would change that result.
- **Fourth attempt: wait for another revision.** While the latest revision matched, a prototype delayed the creation for up to 10 ms. One member served 100 pairs of a put and a watch of its key, in three runs beside random writes of another key.
  A watch is exposed if its "created" revision is that of the put. Without the wait, the median creation took 0.2-0.3 ms, and no watch missed a put that another client began 4 ms after the `Watch` call.

  | Other writes a second | Exposed before | Exposed with the wait | Median creation in ms | Missed that put |
  |---|---|---|---|---|
  | 0 | 100 | 100 | 11 | 100 |
  | 20 | 99-100 | 80-85 | 11 | 92-94 |
  | 200 | 92-98 | 12-15 | 4-5 | 41-59 |
  | 2,000 | 51-60 | 0 | 0.5-1.7 | 0-2 |

  Missing it is linearizable, because `Watch` had not returned. But a program that starts its watch in the background would lose an event without any fault, to save an earlier one after a kill. It was not kept, and is not committed.
- **A related effect.** If that revision is compacted meanwhile, the watch ends as compacted although it has missed nothing. An idle record cannot cover a revision with a matching change.
- **Test.** `faults.TestIdleWatchGetsNoEarlierWriteAfterAKill` and `TestIdleWatchGetsNoEarlierWriteAfterAKillOfTheProxy` are expected to fail. `faults.TestFirstResponseOfAWatchIsItsFirstEvent` fails with the attempt.
- **Not affected.** A watch with a start revision, a member's kill behind the proxy, and a graceful stop of a member or the proxy (bug 682). [Resuming idle watches](../idle-watches.md) shows why no memory in a server can help either.

## Why no fix is left

Take an idle cluster whose latest revision R has changed the key, and a watch of it without a start revision. The kill follows the "created" response directly. A fix can change four things:

| What | Result |
|---|---|
| The answer to the resumption | Its request has the bytes of a new watch from R. Omitting R loses an event for that one. |
| The "created" response | With R, the client resumes at R. Above R, or with an event, a program that reads it is wrong without any fault (second attempt). |
| Its time | No other revision comes, so a wait ends with the same choice, or `Watch` never returns (fourth attempt). |
| The history | A revision without a change fails etcd's validator (third attempt). One with a change is a write that nobody made. |

Holding only the "created" response until a revision passes without an event belongs to the third row. It was not built: it changes nothing in this case, nor for a watch that matches every write.

**Review.** Another model checked this proof, and found that it holds.

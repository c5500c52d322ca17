# Bug 2180: a replica behind a slow link with a long queue can fall behind large values (open)

- **Found by** a model that varied the cases of [bug 1279](bug-1279-replicas-behind-a-limited-link.md) after its fix.
- **Symptom.** Values of 1 MB take 30% of a link of 5 Mbit/s with a queue of 500 ms. In 3 of 6 runs the replica's lag grew to 25-56 s, and it was unavailable. A follower on that link kept up in 2 of 2.
- **Evidence.** The replica received three times the written bytes with only 5-9 changes of source, and measured a loss of 24%. The follower received 1.8 times.
- **Probable cause.** A source's announcements wait behind the value, which looks like lag, so the replica moves. Two sources then share the queue, and their channels retransmit what is only delayed.
- **Fix to try.** Count no lag while one message is arriving, and make a channel back off on such a link, as for bug 1411. Neither was built.
- **Test.** `faults.TestLearnerKeepsUpWithLargeValuesBehindALongQueue`, which may fail.

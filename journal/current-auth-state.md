# Streams on a member that lags behind an auth change

**Problem** ([bug 213](bugs/bug-213-revoked-user-on-lagging-member.md)). Renewals and resumed watches need no log entry and no read index, so a member checks them with its own auth state.
Release 0.4.0 made them wait for a read index once the user `root` existed. That doubled the rounds of a renewal, and left two gaps: a member that lacked `root` too, and renewals by datagram.

## Renewals

| Option | Result |
|---|---|
| A read index first, in every cluster | Built for 0.4.0 and dropped. It doubles the rounds without auth too, and a datagram cannot wait for it. |
| Check after the leader's answer | Rejected. The lease is renewed by then, and a hung member would allow that forever. |
| The leader checks the user and the keys | Rejected. Names would not fit in a datagram of 128 renewals, and the consensus loop would walk each lease's keys. |
| The leader compares auth revisions | Rejected as it stands. One new user would end all leases on a member that renews by datagram. |
| The same, ignoring revisions that only added access | **Chosen.** |

The stamp has the enabled flag too, because `auth enable` raises no revision. After a refusal the member waits for a read index, checks again and renews without a stamp, so continuous changes cannot starve it.

## Watches

A member without `root` cannot tell its cluster from one without auth, and a read index for each resumed watch was [60 times slower](bugs/bug-642-watches-resume-serially.md).
So the rare side waits: a member confirms every 150 ms that auth is disabled, relies on that for 600 ms, and `auth enable` answers 660 ms after its commit.
The same rule for revocations would end the shared check of bug 642, but would delay each deletion of a user.

## Results

Three members on one busy machine, with 10 ms of delay towards the follower that is called. Medians of 41 calls, each on a new stream, in three alternating runs, in ms:

| | Renewal | Renewal with auth | Resumed watch | Resumed watch with auth |
|---|---|---|---|---|
| 0.4.0 | 11.9, 12.5, 12.1 | 23.1, 24.2, 23.3 | 0.8, 0.9, 0.9 | 12.2, 12.8, 12.2 |
| Now | 12.7, 12.6, 11.9 | 12.8, 12.3, 12.0 | 1.0, 1.0, 0.8 | 12.8, 12.5, 12.0 |

## Cost

Without auth, each member makes seven reads a second. One that has had no answer for 450 ms or more creates resumed watches only after a read index.
At first the reads did not overlap, so a constant round trip of over 300 ms had that effect too. Now up to four do. At 400 ms, 40 resumed watches of one stream took 5.98 s before and 0.03 s after
(`BenchmarkResumeWatchesFarFromLeader`, means of 5 and 6 on a busy machine). With auth, the first 16 still wait in turn: clientv3 sends each request only after the previous answer, so they cannot overlap.
A member that reaches the leader only by datagram renews no lease once it has missed any revocation. A frozen virtual machine whose clock stops can rely on a confirmation for too long.

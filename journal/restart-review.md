# Review of the restart rules and the lease clock

A reviewer who had not written the code compared it with each sentence of the docs. The cases came from three questions: what if a
procedure is done twice, what if a member returns much later, and what if a flag is far from its default?

## Faults found

| Fault | Why the tests missed it | Fix |
|---|---|---|
| A member with writes that the operator had given up returned after the leader had trimmed its log. It imported over the only copy, and `snapshot export` then refused the directory. With a higher revision than the cluster's, it kept repeating the import. | The member always returned within the leader's log, where the conflict is visible. | The configuration records the first entry of a leader that old disks elected. A member compares it with its committed log before it imports. |
| One cold copy was restored twice, and a member missed the second restore. The skipped terms were random, so that member could have the higher term. It won the election, and a member of the serving majority stopped. | No test lost writes twice. | Such an election uses at least the Unix time in microseconds as its term. |
| With one of three disks hung, a clean reboot of another member needed the operator. The hung member answered the stop's poll, so no token was taken. | Absent members were always killed. | A stalled disk does not count toward the majority that makes a token unnecessary. |
| With `--election-timeout=5000`, a clean stop took no token: it waited that long for the dead peer, and a stop ends after 5 s. | Only the default timeout was used, and the simulator does not limit a stop. | The poll waits at most 400 ms. |
| An old copy of a removed member started beside the wiped one of its two voters. Its status named the operator's command, after which it led without the later writes. | It occurred in one of 10,000 random seeds. | An empty disk votes for no member that its configuration lists as removed. |
| On long lossy links an abandoned lease did not expire, although the cluster served. The leader polled over TCP, which then delivers in bursts, and each silence cancelled the time before it. | Long links were tested without loss, and 20 ms heartbeats hid it. | The leader polls with heartbeats, which are datagrams. |

Time from a grant's response until a client saw the expiry of the 5 s lease. Three members, `--heartbeat-interval=100`,
`--election-timeout=2000`, the fault on every link, one figure per run:

| Round trip | Loss | 0.2.0 | Polls over TCP | Heartbeats |
|---|---|---|---|---|
| 300 ms | 0 | | 6.0 s | 6.1 s |
| 0 | 30% | | 5.3 s | 6.3 s |
| 50 ms | 30% | | 5.6 s | 6.4 s |
| 150 ms | 30% | 5.3 s | 8.6 s | 6.7 s |
| 300 ms | 30% | 5.6, 5.6 s | Not within 40, 25 and 25 s | 7.1, 8.2 s |

The first fault has a fix without a new field: stop whenever the leader's terms show such an election since the member's last
entry. It was not built, because it also stops each member that merely lags.

## Left as it is

- Only the latest election with old disks is recorded, and only in cluster version 2. Otherwise the hash at the end of the import finds the difference, too late for an export.
- If every quorum answers only in bursts more than 25 ms apart, the lease clock stands still. That looks exactly like repeated pauses, which must not count.
- Two running machines of one member take its sessions from each other, and can be promoted in turn. The history under load was correct, and status [now names the member](recovery-review.md).

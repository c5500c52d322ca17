# A fleet without a quorum

**Problem** (bug 1287). A member cannot tell its own isolation from a lost quorum, so all five did what helps in an isolation: they redirected every call, ended every watch stream, and sent a GOAWAY for each keepalive stream.
A model measured this with `steadykv-bench fleet --shape 40000x2 --keys 200000 --windows quorum-loss`, on 32 vCPUs that the members and the generator share. Three runs alternated.

## Where the time goes

| | Least | 0.5.0 | Now |
|---|---|---|---|
| Failed calls | 0 | 122,502; 118,579; 84,865 | 68; 48; 0 |
| Writes under 100 ms, seconds after the end | About 1.1 | Over 6; 5.7; 5.6 | 2.4; 2.3; 1.8 |
| Watches under 100 ms | The same | Over 6 in each | 2.4; 2.3; 1.8 |
| Stream restarts | 0 | 112,000-116,000 | 5; 18; 7 |
| Handshakes | 0 | 7,900-9,000 | 1; 5; 1 |
| Redirects | 0 | 217,000-255,000 | 21,000-22,000 |
| CPU seconds in the loss, members and generator | Less than when healthy | 36-38 and 79-90; 92-93% busy | 13-15 and 22-24; 33-38% busy |
| From the first member that serves to the leader, ms | | 440-650 | 0 |
| CPU steal | | 4%; 2%; 0% | 4%; 1%; 0% |
| Generator's lag p99, ms | | 1,458; 557; 211 | 12; 12; 7 |

The limit is 45,000 waiting writes at an assumed peak of 57,000 a second, less 15,000 new ones. The members now wait during the loss, and the oldest calls are last by their own age: the worst second's p99 is 4.1-4.4 s.

**The goal of no failed call and 2 s was met only in the run without steal.** In the other two a follower lagged for 0.6 s of the drain, and 48-68 calls got `too many requests`. Which rule shed them was not found.

One isolated follower is unchanged, in three alternating runs of the commit "Decide a hold after one retry, and keep identified clients' watches longer": 108-112 calls failed against 105-136, and the watch p99 was 1.90-1.98 s against 1.95-2.03 s.

## Design

The clients can tell the two cases apart, because a redirected request returns unless another endpoint serves it. `api/redirect_trials.go` has the rules.

| Option | Result |
|---|---|
| Hold first, and redirect more once probes leave | Not built. Only a timeout shows that a probe has left, so every isolation would begin that much later. |
| Each member selects its own probes | Not built. A peer that holds a probe passes for one that serves it. |
| Ask the peers at their client URLs | Not built. The links usually fail together, and it needs client credentials. |
| **Redirect first, hold once trials return, and share a sample by hash** | **Chosen.** The hold begins 80-190 ms after the first redirect. |

Clients are grouped by the peers to which they are connected, so those with one endpoint do not speak for the others. The counts cannot tell all clients apart, which needed the rules of
bugs [1910](bugs/bug-1910-hold-behind-a-shared-address.md) and [1912](bugs/bug-1912-hosts-with-a-client-for-each-member.md). [Bug 1911](bugs/bug-1911-hold-without-trials.md) is about the hold's end.

## Steps

On 5 CPUs with 5,000 agents, in one to four runs each, unless the row says otherwise.

| Step, cumulative | Failed calls | Stream restarts | Recovery, s |
|---|---|---|---|
| Before | 7,800 | 23,244 | Over 8 |
| The hold, and a backlog that resumes 512 calls at a time | 1,926; 528 | 4,620; 551 | 2.9; 2.6 |
| A repeated resignation, and an admission round that ends after a stall | 0; 0 | 0; 0 | 1.0; 1.1 |
| At full size | 2,922; 4,516; 0 | 1,895; 3,060; 0 | 1.8; 1.9; 1.8 |
| At full size: the backlog is a surge, its redirects are paced, and a late member keeps its hold | 68; 48; 0 | 5; 18; 7 | 2.4; 2.3; 1.8 |

- **The backlog by itself.** At 5,000 writes/s, which nearly saturates 5 CPUs, 3,677 and 1,188 calls failed without its limit, mostly shed. With it, 6 and 248 timed out.
- **The election.** The links lost the leader's resignation but kept its appends, so the followers returned to a leader that had resigned. It now repeats the resignation, and the election follows within 0.1 s.
  No message or voting rule changed. `model/` has no resignation; the simulator's seeds pass.
- **Wrong guess: all members begin together.** One that was an entry behind reported lag instead of silence, and began 0.5 s late. Its peers held its trials, and 1,254 calls failed.
  The same entry counted as 3 s of lag after the loss, which kept that member unavailable for 0.5 s.
- **Wrong guess: short leases are safer without a hold.** With a TTL of 10 s their reconnections failed 3,839 calls, and clientv3 gave up 1,278 of 4,000 leases. With a hold of a third of the TTL, none.

## Other triggers

Mostly single runs on 5 CPUs, with 3,200-5,000 agents, before the fixes of bugs 1910 and 1911. Cells are failed calls; stream restarts; seconds until watches recover.

| Trigger | Before | Now |
|---|---|---|
| A loss of 1 s | 0; 9,693; 2.8 | 0; 0; 0.1-0.6. One run beside 12% steal, before the hold needed only one retry, had 6,287 restarts. |
| A loss of 10 s | 16,418; 42,113; over 5 | 14,332; 13,667; over 3 |
| All disks hang for 3 s | 1,713; 0; 0.5 | 0; 0; 0.6-0.9 |
| Three members paused for 3 s | 0; 9,867; 1.5 | 0; 3,075; 0.8 |
| Three members killed for 2 s | 540; 18,257; 3.6 | 211; 4,462; 2.6 |
| Five endpoints, one endpoint, or auth | Not run | 0; 0; 0.3-0.5 |
| `loss-spike` | Not run | 0; 0; 0.1-1.5, without a redirect |

## Cost and limits

- If a member stays cut off after the quorum returns, its hold ends 1-3 s later. In one such run the write p99 was 4.0 s against 3.3 s, and that of renewals 5.0 s against 3.9 s. Watches were no later.
- Paused members keep the trials, so the others move their clients as in a partition, and the streams end up uneven.
- A member that has held clients ends the streams that require a leader after 4 s instead of 3. etcd takes 3-5 s.
- Clients of a balancer or a DNS name, the Go package and proxies are not held.

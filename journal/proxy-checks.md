# Checking the proxy

## Problem

A proxy sends one write to several members and moves streams between them, so a mistake applies a write twice or
loses an event. Copies are a few percent of the calls, and the dangerous ones are late. These checks were written
by someone who did not write the proxy.

## Choices

- **The simulator runs the real `hedging.Policy`, `Slots`, `Relay` and `Renewals`**, and mirrors only their drivers. During the faults it
  delays 10% of the copies and loses 15% of the answers. The answer to *every* copy is compared with the model, even after its call
  has ended. In 250 seeds, 1,437 copies were answered from a slot, 743 met an evicted session, and 8,729 watch streams moved. It finds all six
  planted defects. `TestSeeds` and the defects together went from 73 to 84 s of CPU.
  Running the older defects with proxies too only changed which seeds find them, so they run without.
- **Locks share the history of the random faults.** A lock's key is a put with an unknown outcome, which the checker permits once. Each grant has a TTL of its own, so
  a second application leaves a lease that no call explains. A member built to execute repeated copies failed on puts, grants and revocations in the first window.
- **A restore has a test of its own**, because the history cannot go back. It withholds an answer, takes a backup and restores it.
  A proxy built to repeat the write in a new session failed it.
- **In CI a member hangs until Kubernetes has made progress**, and not for a fixed time. A 3 s hang with a 2.5 s renewal deadline passed too, but
  asserted speed. The full form (five hangs of 45 s, default timeouts) ran once: no lock changed and no request failed in 6,793 cycles, of which the
  slowest took 0.9 s on a busy machine.

## Findings

| Found by | Defect | Why earlier tests missed it |
|---|---|---|
| Review | History counts against the quota only after the trim, which sessions delay by 10-20 s. After a compaction, 128 MiB were accepted under a quota of 16 MiB. The delay now ends near the quota; `physical` does not end it | No quota test had a session |
| Review | Backups held all sessions with their secrets | A restore drops them |
| Differential test | A malformed write ended as `request timed out` | It ran only against members |
| Simulator, 1 of 3,000 seeds | A moved watch resumes one revision early, and was canceled if that revision had a lost value | It needs both faults |
| Random faults with the race detector | A data race on the memory reservation of a proxy's stream | It needs a cancellation during a large response |
| The same run | A deadline inside a large response reached clientv3 as `Internal`; members share that code | The transport's test returned another code than the handlers do |

One wrong guess: a lease that was granted twice looked like a proxy defect. clientv3 repeats `Grant` and `Revoke` itself after `Unavailable`,
for example when its proxy is killed. No request ID covers that, so the workload uses the plain RPCs.

## A full table

With the records of all 2^21 slots allocated, a member grew from 33 to 131 MiB, and peaked at 344 MiB with checkpoints (27 MB each) and at 370 MiB in a
catch-up (1.2 s). No copy was applied again after that and a restart of all members. This memory is in no budget: sessions end only by eviction, so
counting it against the quota could raise an alarm that no deletion clears. A session allocates records only up to its highest used slot.

## Open

8,000 further seeds of commit 7aa4524 had three failures.

- 6119: after a move to a lagging member, progress overtook the last fragment of a response. The relay has since learned to hold other responses during fragments.
- 4507: for 10 s after the faults, a proxy without calls kept its stream on an unavailable member that answered pings.
- 6951: if a lost value follows the first fragment of a revision, a member ends the stream instead of canceling the watch, so the proxy moves it without end. A member now reads all fragments before it sends the first.

# Bug 2391: a recovery gave up a silent voter whose client URL was shared

- **Found by** a model tester of the fix of [bug 102](bug-102-recovery-ignores-running-voter.md).
- **Symptom.** All members advertised one client URL, such as a balancer's or the default `http://localhost:2379`. One voter had an acknowledged write and dropped all packets.
  `accept-unverified-disks` printed the timeout of its endpoint and exited with 0 without `--ignore-members`. The write was lost.
- **Cause.** A silent endpoint counted only if its text was an advertised URL of that voter. A response at the shared URL counted as evidence that the voter had stopped.
- **Fix.** The command requires the name of every absent voter while any entry of `--endpoints` is silent. It also requires the name of an absent voter that advertises only URLs that other members advertise too.
  A voter without a name goes by its hexadecimal ID. The suggested `--ignore-members` now keeps the names that were already given.
- **Cost.** In these two cases, a voter that has really stopped needs `--ignore-members` too.
- **Open.** A voter outside `--endpoints` still counts as stopped if a URL that only it advertises refuses connections or leads to another program (bug 102).
- **Test.** `TestRecoveryNeedsConsentForASilentVoter`: the cases `unadvertised silent URL`, `voter with a shared URL` and `silent voter` fail without the fix.

# Telling the cluster from a copy of its volumes

## Problem

A copy has the cluster's IDs and advertised URLs. [Bug 1561](bugs/bug-1561-copy-at-advertised-urls.md)'s first fix proved a URL by the random incarnations of running processes, which a restart forgets.
So it also trusted URLs without a proof: all after one proof, all if the user gave an advertised one, and all beside release 0.5.0. Each exception admitted a copy (bugs 1561 and 1680).
The rules that narrowed them refused or delayed the real majority (bugs 1681 and 1721).

All four have one cause: a restarted member looked like a copy. The earlier journal files called that indistinguishable, but they considered only what a process has in memory and in its data directory.

## Decision

- A member keeps the incarnations that it has been or has heard in `--marker-dir`, which outlasts a process and is in no image of a disk. The file's name has the cluster ID, the member ID and the data directory's path. A stale disk does not load it.
- A client uses a connection to a URL that was not given only if that reports an incarnation that an earlier connection has reported. There is no exception, and no state for each URL.

That removed the trust flag, the verifier and its probe. A reconnection has the same calls as before.

Three details came from trying to break the rule by reading:

| Case | Without it | Handling |
|---|---|---|
| One member restarts 63 times | The history drops the running peers | Each peer is recorded again once a second, and the least recent is dropped |
| The given member still loads its data, and forwards `MemberList` | It reports no incarnation, and the client never discovers another member | The incarnation exists from the start of the process |
| All members reboot, and 17 replicas outrank the given voter | The client dials one replica after another in vain | After one refusal, a client without a member dials its given endpoints first |

| Rejected | Reason |
|---|---|
| Keep the history in `--host-record-dir` too | It would outlast a reboot, but an image of the whole machine has it. Such copies were refused already. |
| Accept the incarnations in the given member's configuration | A client that is given one started copy would move to production. |
| Keep trusting a URL that has had a proof | A copy can take over that URL, as with a reused pod address. |
| Keep trusting the advertised URLs beside 0.5.0 | It loses acknowledged writes. The manual upgrades the proxies last. |
| Refresh the client's list periodically | It adds calls, and a member's own list already has the client's connected processes. |

## Cost

- With members of 0.5.0, a new proxy or Go client uses only its given endpoints, and so no replica that it was not given. With one endpoint, it masks no fault of that member. That also concerns a [rollback](bugs/bug-1882-rollback-cuts-off-clients.md).
- After all members have rebooted at once, a client needs one of its given endpoints. If none is left, it needs a restart with current ones, as after a restore. A new pod of the chart counts as a reboot.
  A client whose best URL was not given then also makes one dial in vain (`hedging.TestOnlyAPowerLossCostsARefusedConnection`).
- A member that has rebooted or still loads its data is refused at a URL that was not given until it has heard a peer or loaded its history.
- One write of at most 513 bytes to the marker directory for each start of a peer.

## Limits

A given URL is trusted, because a copy at it cannot be told from the cluster after a power loss. A snapshot of a running machine has its memory, and so its proof.
[Bug 1681](bugs/bug-1681-given-name-of-isolated-member.md) remains for a reboot during a cut.

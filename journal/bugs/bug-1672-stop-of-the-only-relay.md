# Bugs 1672, 1695 and 1696: a pod stopped although it connected the other voters, or depended on DNS to decide

A model tester found 1672 with Kubernetes' real controllers, and gave the leads for the other two. All three are fixed.

- **1672.** With the link between pods 0 and 1 cut, pod 2 stopped when it was deleted, and no put succeeded until its successor ran. `member can-stop` could approve too.
  The check counted healthy voters, and a voter with a cut link is healthy while another relays for it. One remaining voter must now have links in both directions to a quorum.
  Probes carry every link, also in 0.5.0, so one status suffices. This fixes the `can-stop` half of bug 1281. `member remove` still approves.
- **1695.** A pod read its own status through its DNS name, so a needed pod stopped after 30 s if DNS was already down at SIGTERM. It now connects to its listen address, and still verifies the certificate for its name.
- **1696.** A pod whose own status kept failing asked no other member, and kept its last refusal for the grace period. Another member's approval now ends the wait.
  If no member answers, the refusal still holds, as [bug 1580](bug-1580-flaws-in-the-fix-of-1270.md) requires.

**Rejected.** A quorum of statuses that list each other as healthy needs every endpoint, and `can-stop` often has one. An expiry of the last refusal would stop a needed pod.

**Cost.** No additional request in an ordinary stop. From six voters on, the check refuses a quorum that would exist only through a relay among the remaining voters.

**Tests.** `kubernetes.TestChartKeepsThePodThatConnectsTheOthers`, `faults.TestOnlyVoterThatConnectsTheOthersCannotBeStoppedOrRemoved/can-stop`,
and `TestStopRequiresLinksBetweenRemainingVoters` and `TestPodStopCheckNeedsNeitherOwnNameNorOwnStatus` in `cmd/steadykv`.

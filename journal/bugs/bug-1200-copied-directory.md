# Bug 1200: a copy of a member's directory joined production

- **Found by** a model tester.
- **Symptom.** A copy that was started at other URLs served as the member, so a delete on it deleted production's key. With three copies, 9 of 16 rounds lost acknowledged puts.
- **Cause.** The handshake has only IDs, which a copy has too, and the latest dialer took the session.
- **Fix** (`member/location.go`, `formation/location.go`). The transport gets its identity only once a listed peer URL is shown to lead to the process. Sessions, UDP, relays and services all
  need that identity, so one check covers them. The member runs meanwhile, so it has a status, and a single voter serves. The listed URLs are those of the latest log among the member and the peers that answer. The evidence is any of:
  - A listener has the URL's IP address and port.
  - A query of that URL has arrived, usually the member's own. A query carries a digest of its URL in a field that earlier releases ignore.
  - A peer has dialed the member's ID. That covers port mappings without hairpinning, also beside release 0.5.0.
  - The marker verifies the disk, the host record has this directory's path, and the advertised URL is listed. A process that has no session writes no host record.

  A running member keeps its sessions after a `member update`, and exits once another process answers as that member at the new URL.

| Option | Result |
|---|---|
| Compare the flags with the membership | Rejected. A clone has the original's flags and a wildcard listener, and a moved member may keep the flags of its first start, as on etcd. |
| Send the URLs in the handshake | Rejected. They are the same flags, and members of 0.5.0 would not check them. |
| The acceptor dials back | Rejected. A member that no peer can dial is supported, and members of 0.5.0 would not do it. |
| Refuse only while the original answers | Rejected. The writes were lost while it was down. |
| Wait for a peer's membership before the first session | Rejected. An erased founder learns of its cluster only from dials, and answers no query until then. |

- **Tests.** `test/faults/copied_directory_test.go`, `formation.TestLocationFollowsLatestLogOfItsCluster` and `TestOnlyDialOfListedURLsConfirmsLocation`. The model and the simulator have no addresses, and to them a waiting copy is a partitioned member.
- **Cost.** A member that was moved without `member update` waits. If most voters move at once, they need `--force-new-cluster`. A member without a matching listener or marker spends one handshake with itself at a start.
- **Limits.** A copy that runs 0.5.0 still joins, until cluster version 5 keeps that release out. A copy at which a listed URL does arrive, as through its own `/etc/hosts`, is at that URL.
  A directory that is started at its former URL while no peer answers knows no later membership: it exits only once its log has the update. A single voter's copy on the original's machine shares its marker ([bug 1440](bug-1440-copy-shares-marker.md)).
- **Second fix, for a copy that reaches itself.** A description lists the peers with which the member has a session. While one has a session with the member's ID, a process that has started none ignores its listener and its own query.
  A peer withdraws that report within a second of a crash, and dials the restarted member anyway. After five reports it is final, so the copy stays out when the original later stops. Nothing is recorded, so an intended successor joins at the first dial.
  The test is `faults.TestCopyThatReachesItselfAtTheListedURLGetsNoSession`. It costs 16 bytes for each peer in a description, and up to 2 s at the restart of a member that has no marker and that no peer can dial.
- **Rejected.** An acceptor that refuses a second session: one short pause of the original would let the copy in, which the same rule would then defend.
- **Third fix, for an original that is down.** A voter without a host record or a verified disk counts the response of a serving peer like such a report, so it needs a peer's dial. That also covers peers of 0.5.0.
  The test is `faults.TestCopyThatReachesItselfGetsNoSessionWhileTheOriginalIsDown`. A pod, which has no durable record, rejoins a serving cluster only once a peer has resolved its new address. A moved voter that no peer can dial must be emptied.
- **Open.** A copy that reaches itself at the listed URL still joins if the original is down and it has that machine's host record or marker, is a replica, or finds no serving peer. `faults.TestCloneOfAMachineGetsNoSessionWhileTheOriginalIsDown` is the expected failure.
- **Left to try.** A peer's dial at every start. A clone has the inputs of a restarted member that no peer can dial, so that rule ends the support of those, and delays each restart by a dial. It was not built.

# Bug 1401: after a restart of the proxy, its abandoned writes overwrite acknowledged ones (fixed)

**Found by** a model tester, on real processes. An earlier one had named it as a lead.

**Symptom.** Puts timed out in a cut of the proxy's link, and the proxy was restarted. After the cut, 6 of 25 to 9 of 160 of them overwrote puts that the new process had acknowledged.

**Cause.** The fence ended with its process, while the kernel kept retransmitting the closed socket's data. A member's peer link could hold a canceled write in the same way.

**Fix.**

- Connections to members have `SO_LINGER` 0, so the kernel discards their data at any exit. That works with every cluster version.
- From cluster version 5, a session names its proxy by a hash of the host name, the boot ID and the client URLs. The first session of a process closes the earlier ones with that ID,
  and precedes its first write in the log. That is an eviction, so the old writes are rejected by the rule that the simulator already checks.

Only the first session of a process closes others. So a second one with the same ID opens a new session once and continues. One that still drains does not (bug 1642).
A member of 0.5.0 rejects the longer request, and the proxy repeats it without the ID.

| Rejected | Reason |
|---|---|
| Only `SO_LINGER` | It leaves a write that a member has already sent on. |
| Keep the fence in a file | The proxy needs no writable directory, and a container's restart would lose it. |
| Derive the session's secret from the ID | Whoever guessed it could raise the floor for good. |
| Wait 7 s after each start | Every restart would be an outage. |

**Cost.** 9 bytes for each such session in checkpoints, and a second index of them in memory. A format change under cluster version 5.
If a link loses the reset, the member notices the closed connection only at its next write or keepalive.

**What remains.** A proxy with another host name or other URLs is another proxy, and so is one after a reboot. Sessions that were opened below cluster version 5 have no ID.

**Tests.** `faults.TestCanceledWriteDoesNotOvertakeOneThroughTheRestartedProxy` and `grpcclient.TestClosedSocketIsReset` fail without the fix.
`requestid.TestNewProcessClosesOnlyTheSessionsOfItsPredecessors` compares the table with a model.

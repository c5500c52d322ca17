# Bug 719: after one pause of a member, its drain held clients with one endpoint

- **Found by** a model tester of the fix of bug 718. 04687cf has it too.
- **Symptom.** After SIGSTOP and SIGCONT, watches of clients with only that endpoint stalled for over 15 s, and renewed leases expired. They shared an address with clients of the other members.
- **Cause.** The counts of connections made them look like clients with all endpoints, so the drain held them. Their trial lasts 5 ms. A busy process reads its preface
  together with the GOAWAY, sends nothing, and waits 15 s for the next trial, although the member has long been healthy.
- **Fix.** Once the pauses that caused a drain have stopped for 1 s, or are no worse than the peers', it serves every held connection (`frontend/release.go`), whatever was guessed about it.
  A client with another endpoint proves that by its next redirected call, and is held again.
- **Rejected, without building.** More trials: 55 of about 70 clients missed the same one. Longer trials: under loss or delay they send other clients' calls over the faulty link.
- **Tests.** `TestDrainAfterOnePauseExpiresNoLeaseOfClientsWithOneEndpoint` failed three of three times without the fix. The tester's script stalled in 7 of 14 runs before it, and in none of 14 with it.
- **Cost.** Each client with several endpoints has one more call redirected in such a drain. That call is slow if the member pauses again.
- **Remainder.** [Bug 756](bug-756-late-retry-holds-client-again.md).
- **Left to [bug 414](bug-414-fleet-events.md).** Drains during a link fault or continuing pauses, and those that hold over 1,024 connections, whose return could starve a throttled member again.
- **Later.** An early trial [replaced that release](../leaving-quickly.md#heuristics).

# Bug 629: clients of a DNS name stayed on a cut-off member

- **Found by** a model tester of the clients.
- **Symptom.** The only endpoint was a name with the addresses of all members, and the first one was cut off. All 12 renewed leases expired, every write failed and the watches were silent.
- **Cause.** The member sent GOAWAY, but a dialer tries the next address only if this one refuses the connection.
- **Fix.** With the first such GOAWAY, the listener closes for up to 0.6 s, and its other clientv3s of a name get a GOAWAY too (`frontend/name_round.go`). Further rounds follow after 2 s, doubling to a minute, or every 2 s while over about 500 such clients remain.
  There is none if the member knows that no quorum exists, as when a majority waits for the recovery command. That command and `steadykv status` retry a refused connection for 1 s.
- **Tests.** `TestClientOfANameLeavesCutOffMember`, `TestNameRoundsBecomeRareInAnOutage`, `TestRequestOutlastsRejectedConnections`. The tester's script lost no lease in two runs.
- **Cost.** A probe or another library that connects during a round is refused. Both commands take 1 s longer if an endpoint's member is stopped.
- **JSON clients.** At first a listener that JSON clients had used in the last 10 minutes stayed open, as in a drain, so its clients of a name stayed. It now closes too
  (`TestClientOfANameLeavesCutOffMemberWithJSONClients`). A JSON call that connects during a round is refused; it would have waited up to 10 s for the links to heal ([bug 698](bug-698-name-round-refuses-json-calls.md)).
- **Later.** [Bug 669](bug-669-name-with-two-cut-off-members.md) lengthened a round to 0.8 s, and added rounds for new connections.

# Bug 774: a watch from a future revision let a move end the stream's idle watches as compacted

- **Found by** a model tester. 04687cf has it too.
- **Symptom.** Through the proxy, a client had an idle watch and added one at the current revision plus 1. After a compaction and the restart of its member,
  the idle watch ended with `required revision has been compacted`, although it had missed no event.
- **Cause.** Like etcd, a member drops progress requests while a watch of the stream starts above the current revision. That included the relay's own requests, so its idle watches stopped advancing.
- **Fix.** A relay sets field 1001 in its requests, and the member then answers them in that case too. The relay applies the member's former rule itself (`watchrelay/future_start.go`):
  its client gets no such progress, because clientv3 would resume the future watch too early. A client that is another relay with that field gets it.
- **Not chosen.** Progress for each watch, or an answer to every relay: relays of earlier releases would pass either on. Creating new watches one revision early covers only the current revision plus 1.
- **Tests.** `proxy.TestRelayGetsProgressDespiteAFutureWatch`, `watch.TestProgressBelowAStartRevisionRequiresAllowEarlyProgress` and the three of `watchrelay/future_start_test.go`.
  The tester's script passes with offsets 0, 1 and 100 after SIGKILL, and with 1 after SIGTERM. With 100, the client's own progress request still gets no answer, also through a proxy of 04687cf.
- **Cost.** 3 bytes in each relayed request, and 8 bytes for each relayed watch.
- **Limit.** Both the proxy and the member need the fix. Earlier releases neither send nor read the field, and behave as before.

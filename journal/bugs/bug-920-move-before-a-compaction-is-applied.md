# Bug 920: a moved idle watch ends as compacted if its member has not applied the compaction

- **Found by** `TestGoClientsGetEachEventOnceWhenForwardingEnds/restart`, once, on a busy machine.
- **Cause.** A stream's end writes idle records only for the compactions that its member has applied. The upstream of a forwarded watch learned of one after the forwarder had stopped.
- **Fix.** A member that is current confirms that with the leader before a stream moves, for at most 250 ms.
- **Open.** A member that lags by over 500 ms or drains does not wait, so a watch that leaves it during a compaction can end as compacted, as it would on etcd.
- **Test.** That test's case with a delayed upstream failed in two of two runs before the fix.

# Bug 1514: if both members of an idle client fail at once, its calls wait for 1-4 s (partly fixed)

**Found by** a model, in the measurements of [the package](../package-matrix.md).

**Cause.** An overload silences both members too, and immediate dials have collapsed a fleet. So only busy clients and those of a small fleet dial at once. A client learned the fleet's size only from a watch.

**Fix.** `Succession` reports whether the member has at most 250 connections. That can hold for at most 250 of its current connections, so it needs no refresh.
A client without a watch dials at once if both of its members have reported it. With two of five members frozen, its read took under 0.5 s in one run.

**Open.** In a larger fleet, behind proxies and with etcd or 0.5.0, it waits as before. Nothing was tried for those.

**Tests.** `hedging.TestIdleClientDialsSoonIfItsCallAndBothPingsAreLate` has the fix, and the large fleet as an expected failure.
`upstream.TestIdentityHasWhetherTheMemberHasFewClients` and `upstream_test.TestMemberReportsWhetherItHasFewClients` cover the flag. `failover_test.TestQuietClientMasksTheFreezeOfBothItsMembers` has the same limit on real processes.

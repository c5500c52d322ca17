# Bug 2021: behind HAProxy in `mode http`, each group check failed a call

**Found by** a model tester, as a regression of the fix of bug 1912. It was never released.

**Symptom.** HAProxy had one frontend for each member, which that member advertised. In 8 quorum losses of 1.2 s, 24 puts of its clients failed with `Internal: server closed the stream without sending trailers`, and 254 with `usesrc clientip`.

**Cause.** The group check expects `REFUSED_STREAM` to reach grpc-go, but HAProxy turns it into an ended stream. Only the `:authority` excluded a balancer from holds, and this one was an advertised URL.

**Fix.** A connection with HAProxy's HTTP/2 setting (`isBalancerSetting`) is never held, and thus never checked. The tester's script then failed no put, in one run of each variant.

**Cost.** Such clients react to a lost quorum as in 0.5.0. An HTTP/2 proxy without that setting is still checked at an advertised URL; none was tried.

**Test.** `TestMemberWithoutAQuorumRefusesNoStreamOfABalancer`.

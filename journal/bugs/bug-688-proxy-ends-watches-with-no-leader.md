# Bug 688: the proxy ended watches with `no leader` while a majority served

- **Found by** a model tester of the clients.
- **Symptom.** The proxy's member was cut off while the proxy had no healthy second connection. Watches that require a leader ended 1.3 s later, in about half of the rounds.
- **Cause.** The stream was reopened on the suspect member, whose `no leader` counted as final. The dial of another member had not begun yet.
- **Fix.** The error is final only once members have given it for 3 s. Until then streams are reopened every 400 ms, or at once on a healthy member. The tester's three triggers then ended no watch in 8 rounds each.
- **Test.** `upstream.TestStreamOutlastsTheFirstNoLeaderOfASuspectMember`, `TestLeaderSearchTimesOutOnceInEachOutage`; `proxy.TestWatchThatRequiresALeaderEndsWithoutOne` covers a real outage.
- **Cost.** In a real outage, streams get `no leader` up to 3 s later. Unary calls followed in [bug 725](bug-725-proxy-calls-get-no-leader.md).

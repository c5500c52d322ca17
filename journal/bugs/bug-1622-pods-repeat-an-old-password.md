# Bug 1622: the chart's pods repeated an old password without end (fixed)

- **Found by** a model tester, as a regression of bug 1277's fix. After a change of root's password, each pod's idle CPU use doubled. No release has it.
- **Cause.** A pod now lists the members at every poll, and repeated a rejected login at every endpoint twice a second.
- **Fix.** It waits a minute after a rejection, unless the replica count changes. The manual restarts the pods after that change.
- **Test.** `statefulset.TestRejectedLoginIsNotRepeatedAtEachPoll`.

# Bug 704: a member without a leader passed /readyz

**Found by** a model tester, in five of five clusters. It came with the first fix of [bug 699](bug-699-hung-disk-with-unsynced-term.md), and was in no release.

**Cause.** A member with an unsynced term entered `forward`, which is ready, but still refused every call that requires a leader.

**Fix.** That change was undone. The tester had measured no gain from it.

**Test.** The case "unsynced term" of `routing.TestSelectMode`.

**Cost.** None against a release. Such a member fails `/readyz` until its disk has synced the term.

# Bug 2742: an expired pipelined write wins if its client keeps sending (open, as a part of bug 2701)

- **Found by** a model tester of the fix of [bug 2701](bug-2701-pipelining-extends-a-deadline.md), whose file has the cause and the fix that is left to try.
- **Symptom.** With input every 2 ms, the expired put overwrote a later one in 12 of 20 rounds. Before that fix, it did in all 20.
- **Test.** Bug 2701's expected failure has only the case of a Unix socket.

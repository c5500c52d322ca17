# Bug 1721: a new client of an isolated voter fails calls for seconds (open)

- **Found by** a model tester, as a cost of bug 1680's fix, which stays because that bug loses writes. The package failed puts for 3 to 5 s in 3 of 3 runs, and the proxy in 2 of 2.
- **Cause.** The peers have restarted since the cut, so they share no incarnation with the given voter. The client refuses them until that voter has failed its probes.
- **Test.** None yet.

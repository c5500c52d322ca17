# Bug 932: a large fleet's clients fail calls in a delayed zone (open)

- **Found by** a model, in one run of 50,000 agents [on separate machines](../replica-fleet.md). The voters and replicas of one zone delayed all that they sent by 200 ms.
- **Effect.** The clients that prefer that zone failed up to a third of their writes, and some still did after 20 s. The others failed none. The run ended before its check of watches and leases did.
- **Cause.** Not found. Both connections of a client are in its zone, so no comparison shows the fault, and a quiet client of a large fleet makes no urgent dial.
- **Perhaps related.** Thousands of clients on a machine with 60% steal kept it starved with their dials.
- **Test.** None reproduces it on one machine yet.

# Bug 1140: a client that does not read stops the writes of a proxy's other clients (fixed)

- **Found by** a model, by reading. 12713854 sent short scans through the proxy's gate, and they kept their part of its window while they waited for response memory.
- **Effect.** One connection left 100 large responses unread on a proxy with 32 MiB for responses, and sent 300 short scans. Another client's put took 3.7 s, against at most 67 ms at abf05e5c and 34 ms with the fix.
- **Fix.** A call leaves the gate before it waits for memory, as on a member.
- **Test.** `proxy.TestScansThatWaitForMemoryLeaveTheGate`.

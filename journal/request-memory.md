# The memory of a request

**Problem.** A member allocated 122 MB/s at the reference load. This entry covers the part between gRPC and the log.

**Measurement.** That part runs only on the member that serves a call, so one member got a fifth of the reference load: 3,000
writes and 600 reads a second, and a list of 5,000 keys every 5 s, over 30,000 keys. The figures are the difference of two heap
profiles 15 s apart, below `serveLocally` and `ApplyTxn`, from one run each.

| Source | Before, MB/s | After | Change |
|---|---|---|---|
| Encoded commands | 12.2 | 0.2 with the next row | A pooled buffer, released only after a proposal succeeds |
| Keys and values of reads | 3.8 | | `mvcc.Scratch`, released after the response is sent |
| Decoded transactions | 1.5 | 0 | Part of the pooled `callMemory` |
| Response messages of writes | 1.0 | 0 | Pooled arrays in the `Scratch` |
| All | 21.3 | 2.3 | |

The rest is `mvcc.Result` (0.5), the context's channel (0.4), the generated handlers' request (0.4) and small encoded responses (0.3).
A `Result` passes from the applier to a call that may have timed out, and 0.5 MB/s did not justify a second owner.

**Decisions.**

- Nothing is recycled after an error. A command that timed out may still be queued, an error may name a key, and `net/http` may
  still read a body whose write failed.
- A `Scratch` owns no arrays between calls. Otherwise every pooled one would grow to the largest list.
- It takes at most 64 MiB from the pools, and a blocked response counts with all that its `Scratch` holds.

**Wrong guess.** The first profile's 21% in `readSpan` looked like the cost of lists. In this run no call read the disk.

# CPU steal on all members

At the target load, two runs with 15% or more of CPU steal [rejected 28% of the writes](write-cpu.md#a-slow-zone), although CPU time was left.

| Cause | Change |
|---|---|
| The admission window took the delay of pauses for a queue | Its target is at least the delay that the member's late ticks explain |
| Early rejections never ended | A call that is admitted without contention ends them |
| Pauses looked like a full interface, and a lagging follower was throttled for good | Forwarding and the links tolerate the same delay |
| The peers' pauses hid a slow link | A mean link delay of 100 ms counts whatever their slow time |

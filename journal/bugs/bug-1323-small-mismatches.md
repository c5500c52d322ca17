# Bug 1323: cgroups and pings (partly fixed)

- **Found by** a model reviewer, by reading.
- **A memory controller of cgroup v1 that shares its mount** was ignored, because its line lists several controllers. `ReadMemoryLimit` now searches that list. Test: `admission.TestReadMemoryLimit`.
- **A ping that ended with the loss of its connection** counted as a response, and so could make another member look slow. It no longer does.
  A stream that a live connection refuses still counts, because nothing else would end that pending ping. Test: `upstream.TestPingOnALostConnectionHasNoResponse`.
- **Open: the CPU limit is read once.** Setting GOMAXPROCS ends Go's own updates, and Go has no call that only reads the limit. Test: `processors.TestProcessorCountFollowsALoweredCPULimit`, an allowed failure.

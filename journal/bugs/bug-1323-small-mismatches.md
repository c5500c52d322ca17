# Bug 1323: cgroups and pings

- **Found by** a model reviewer, by reading.
- **A memory controller of cgroup v1 that shares its mount** was ignored, because its line lists several controllers. `ReadMemoryLimit` now searches that list. Test: `admission.TestReadMemoryLimit`.
- **A ping that ended with the loss of its connection** counted as a response, and so could make another member look slow. It no longer does.
  A stream that a live connection refuses still counts, because nothing else would end that pending ping. Test: `upstream.TestPingOnALostConnectionHasNoResponse`.
- **The CPU limit was read once**, because setting GOMAXPROCS ends Go's own updates. The process now reads its affinity and its cgroup's quota every second, and after a change lets Go compute its default again.
  Doing that without a change was rejected, because it stops the world twice. Test: `processors.TestProcessorCountFollowsTheCPULimit`, which changes the affinity. No changed cgroup was tried. The sizes of semaphores stay as they were at the start.
- **A full backup failed if one part of 16 MiB took over a minute to upload**, because the member ends a stream that is not read for that long. The writer now reads the next part as fast as it sends the current one.
  That costs 16 MiB more memory. Test: `archive.TestContentIsReadWhileAPartIsUploaded`. That was not enough on a slow link ([bug 2372](bug-2372-slow-link-ends-full-backup.md)).

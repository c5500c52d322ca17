# Bug 1411: a channel flooded a slow link (fixed)

- **Found by** a model.
- **Symptom.** On 1.5 Mbit/s, of which probes took two thirds, a channel sent 8 to 12 times the capacity and delivered 6-38% of the spare part. On 0.5 Mbit/s it sent up to 72 times the capacity.
- **Cause.** A smaller window hardly lowers a queue of other traffic. The controller took that queue for distance, and opened the window to 16 MiB/s times the round trip. It needed 6 s to shrink again, and then did the same.
- **Fix** (`transport/congestion.go`). A loss above 65% with a full window and a round trip above 20 ms marks the link as slow. The window falls up to fourfold in each round, and neither a raised base nor a return to UDP opens it.
  The mark ends when the window has grown beyond 256 KiB or the link is quiet. In the same simulation the channel sends 0.5-0.9 times the capacity, and delivers 87-103% of the spare part.
- **Real processes.** One of five members imported 5 MB behind 190 KB/s in 146 s, and before the fix not in 150 s (one run each). Probes still take most of such a link.
- **Cost.** The first burst still overflows the queue. With a queue of 1 s, the channel sent up to 2.5 times the capacity over 30 s. After an outage of a long link, the window needs a few more round trips.
- **Test.** `transport.TestChannelDoesNotFloodASlowLinkBesideOtherTraffic`.

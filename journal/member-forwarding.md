# Why members do not forward through the proxy's client

## Problem

[A review](design-review.md) asked for one client, one watch relay and one renewal relay. Members forward through grpc-go, and the proxy through `upstream` and `grpcclient`.

## Decision

They share `watchrelay`, and nothing more. A model read both paths and built none of these:

| Candidate | Would remove | Why not |
|---|---|---|
| Forward through `upstream` | `forwarder`, about 50 lines | It chooses members by URL and latency, and repeats writes under its own sessions. A member must use the peer that its probes select, over the authenticated peer port, and keep the caller's request ID and write order. |
| Forward through `grpcclient` alone | The announcements of `forwarded_watch.go`, about 90 lines | 0.4.0 sends and expects them during an upgrade. The member would need its own reconnection and pings. The gateway, the lock service and the relay's local source would still use grpc-go. |
| Relay every forwarded watch | The stream branch of `forwardEncoded`, about 70 lines | A relay holds state for each watch, on a member that is already in trouble. A stream of clientv3 is now copied without any, and ends when the member recovers. |
| `watchrelay.Renewals` for forwarded renewals | `renewalSet`, 30 lines | It has one upstream at a time. A member races a peer, a datagram and its own recovery, and takes the first response. |

The second is the one worth doing, once 0.4.0 is no longer a supported peer.

# The clients of a slow zone

## Problem

A client finds a fault only by comparing its two members. One that preferred a zone had both there, and so had a ninth of the others.
When that zone was delayed, quiet clients stayed in it ([bug 932](bugs/bug-932-clients-of-a-slow-zone.md)). When it died, each client dialed all its replicas in turn.

## Options

| Option | Result |
|---|---|
| Members report a slow zone | Not built. The report crosses the fault, a frozen zone sends none, and 67,000 clients would then need a handshake before their next fast write. |
| Quiet clients dial when both members are slow | [It collapsed a fleet](go-package.md#two-faulty-members). |
| **The second connection is in another zone** | Chosen. The first late call is copied without a dial, and every handshake can wait. |

A standby alone would not suffice: the best replacement for a failed member is its neighbor, which would take the calls and streams back.
So a zone backs off as one endpoint does, and its new members must first pass probes against the standby. `zones.go` has the invariants.

It costs cross-zone traffic for copies and pings. After the failure of one member, its clients also use another zone for up to 10 s, and their streams move once more.

## Result

`zones_test.go` models 500 clients that write every 2.7 s, on 18 replicas in three zones. One zone has a fault for 60 s. Cells are before; after.

| Fault | Clients prefer | Write p99, ms | Worst second, ms | Dials | Most dials in a second | Clients left in the zone |
|---|---|---|---|---|---|---|
| 200 ms of delay | That zone | 814; 22 | 816; 24 | 0; 2,014 | 0; 94 | 500; 0 |
| Hang | That zone | 1,110; 22 | 1,217; 24 | 5,017; 2,011 | 144; 100 | 0; 0 |
| 30% loss | That zone | 1,274; 22 | 3,008; 25 | 4,149; 1,955 | 108; 72 | 304; 0 |
| Kill | That zone | 14; 14 | 16; 16 | 8,175; 2,037 | 2,563; 126 | 0; 0 |
| 200 ms of delay | No zone | 811; 20 | 814; 23 | 419; 723 | 16; 28 | 54; 0 |

A client makes four dials in that minute: one neighbor, one member of another zone, and two attempts to return. All clients are back within three minutes of the recovery.

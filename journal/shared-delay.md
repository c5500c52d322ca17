# Delays that members share

## Problem

A client of the Go package or a sidecar took every delay for a fault of its member, and answered with pings, probes, stream moves and dials.
In a fleet those caused the next delay ([bug 1080](bugs/bug-1080-fleet-sustains-overload.md)). `hedging/shared_delay.go` has the rules.

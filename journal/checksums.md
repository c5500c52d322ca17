# Checksums between members

## Problem

Release 0.2.0 trusted TCP's and UDP's 16-bit sums unless peer TLS was on. A loopback relay that inverts one bit of one put
(`TestBitInvertedInTransitChangesNoValue`) shows the result on that release. The put is acknowledged; then a raw value reads back
changed, and a compressed one makes the read fail. Only catch-up messages had a checksum, and that test passes on 0.2.0.

The earlier tests missed it because every network fault lost, delayed or repeated packets, and none changed one. The one
test that did change bytes covered only the first nine without TLS.

## Negotiating with 0.2.0

0.2.0 reads exactly 46 request bytes and refuses another version. Only the last option was built.

| Option | Objection |
|---|---|
| A flag bit, or a message after the handshake | One inverted bit disables the checksums. The handshake stays unprotected, and one bit turns rejection 2 into 3, "removed", which stops the member. |
| A new purpose byte, and a second dial if it is refused | Two connections to each old peer, and the refusal itself has no checksum. |
| Bytes after the request | 0.2.0 reads them as a frame. |
| A marker and a checksum inside the token | A token has 48 random bits, not 64. One 0.2.0 handshake in 65,536 has the marker by chance and is repeated. |

The tests invert every bit and every pair of bits of each kind of request and response. Two bits can make a request pass for 0.2.0's. The acceptor
may then replace a session, but the response's checksum covers the request, so the dialer sends nothing.

## What failed first

- **A CRC in addition to the AES-GCM tag** took 4 bytes from each packet's payload. That alone moved `TestChannelLatency`'s
  deterministic p99 to 57.6 ms against a limit of 45 in one case, so that test is sensitive to its packet boundaries. The tag already is a checksum.
  The CRC now uses the space reserved for it, only without TLS, and payload sizes are unchanged.
- **Full frames on a new connection.** With UDP blocked and 5% of segments damaged, about 1% of 128 KiB frames pass, and 400 messages were
  not delivered in 15 s. Frames now start at 4 KiB and double: 1.6 to 3.9 s in eight runs.

A damaged length would make a reader wait while UDP keeps the link alive, so a frame's header has its own checksum. TLS records have the same
weakness, so a connection whose ping has no answer for 5 s is replaced.

## Batches

The transport covers one hop. The proposer's checksum also covers the memory of the leader, a relay and the follower. It follows the version
byte, so value addresses and the parser's end stay as they were. With the checks on receipt disabled, 20 of the first 218 simulator seeds failed.

## The state hash

The hash covers each value's digest and not its bytes. Hashing the bytes was rejected: an outvoted member stops, although one value
can be fetched from a peer, and 0.2.0's hash must not change. Instead, bytes are checked against their digest whenever they enter or leave memory.
[safety-review.md](safety-review.md) compares that with the background scan that it replaced.

## Cost

Three runs each on a shared virtual machine (32 AMD EPYC vCPUs). Times are for encoding and decoding together, so they include two checksums. Nothing allocates.

    go test ./internal/peer/transport ./internal/kv/state ./internal/kv/mvcc -run '^$' -bench 'Checksum|VerifyResident' -benchmem -count 3

| Unit | Without | With |
|---|---|---|
| Frame, 256 B | 44-50 ns | 115-123 ns |
| Frame, 40 KB | 1.1-1.2 µs | 4.8-5.1 µs |
| Packet, 1,400 B | 48-66 ns | 260-277 ns |
| Batch, 10 x 256 B | 99-123 ns | 361-444 ns |
| Batch, 10 x 4 KB | 0.7 µs | 4.0-4.2 µs |

That is about 21 GB/s from the cache. By calculation, the leader of five makes at most seven passes over 60 MB/s, or 2% of one core, and a follower 1%.
The reference load was not measured. Service streams copy each byte once more on each side; the session's channel does not.

## Rules and limits at 0cbe9992

### Checksums

Every handshake, TCP frame and UDP packet has a CRC32C; under TLS, a packet's authentication tag replaces it. No damaged byte is delivered.

| Damage to | Result |
|---|---|
| A UDP packet | It counts as lost. |
| A handshake, or a frame of the session | A new connection repeats what was not acknowledged. |
| A frame of a separate connection | The connection breaks: a catch-up resumes, and proxied calls in flight fail. |

Release 0.2.0 has no checksums, and its connections are refused.
A batch also carries its proposer's checksum, which covers memory as well. A member drops a damaged batch
that it receives, and its sender repeats it. A leader that finds one in its log restarts from its disk, and a member stops rather than apply one.

# RPC transport

## Problem

Bytes on site links are the main metric, and a site's deltas are so small that message overhead dominates them.
A bulk transfer must not delay deltas on a slow link, and the ledger must equal the socket's bytes.

## Choice

One mutual TLS connection per pair of nodes, with the framing described in `Wire`.

- Message heads pass through one zstd stream per direction (level 3, 64 KiB window). `byte[]` values bypass it.
- A batch holds at most 16,000 bytes, which is one TLS record. The next batch is built, in priority order, only after the kernel accepts the previous one. `TCP_NOTSENT_LOWAT` is 16 KiB on a site link.
- A site link waits 2 ms before it flushes, so messages sent together share a record.
- `SocketMeter` sits below TLS and divides each write among its messages by compressed size. `RpcTest` compares it with a counting proxy: the totals are equal in both directions.
- Netty's epoll transport sets `TCP_CONGESTION` through `RawUnixChannelOption`, so no FFM call is needed, but nodes run on Linux only. An unprivileged process gets BBR only if `net.ipv4.tcp_allowed_congestion_control` lists it; otherwise the default applies.

gRPC and a connection per priority were rejected without a prototype. gRPC compresses each message alone, and each extra connection adds a handshake and pings.

## Figures

One run on loopback on a shared 32-core machine, with BBR. Bytes are at the socket, without TCP/IP headers.

| Operation | Client to server | Server to client |
| --- | --- | --- |
| Handshake, EC P-256 | 907 | 1,490 |
| Call with 2,000 random hexadecimal characters | 1,113 | 58 |
| The same call again | 52 | 52 |
| The same call 20 times together | 296 | 155 |
| One-way message with a 100-byte attachment | 153 | 0 |
| Ping and pong | 39 | 39 |
| Call with a 10,000,000-byte attachment | 10,031,308 | 53 |

A 300 MB attachment between hubs moves at 196, 427 and 545 MB/s in three consecutive calls.
An idle site link pings at most 80 times an hour, which computes to 6.2 kB at the socket.

## Findings

- A TLS 1.3 record costs 38 bytes with the JDK, not the protocol's minimum of 22: a 1-byte ping takes 39. A response to a delta batch therefore costs about 50 bytes, which is why one-way messages exist.
- A sender's ping queues behind its own data, so the receiver of a long message sends unsolicited pongs.
- The failure detector counts timer ticks. With a clock, a resumed process could close healthy connections before it reads their pending input.
- Cancellation does not interrupt handlers, because an interrupt closes any `FileChannel` in use.
- 1,000 concurrent long polls took 16 s, and the server was the wrong suspect: it serves 3,000 raw sockets in 0.4 s. The default executor of `java.net.http.HttpClient` started about 1,000 threads, which contended in lambda linkage. With 4 threads the same run takes 2.6 s.

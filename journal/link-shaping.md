# Link shaping on one machine

**Problem.** `--wan` must give each site bandwidth, delay and loss, without root. The development kernel has no netem,
and `wirefilter` needs root and does not hold 200 Mbit/s.

| Option | Verdict |
| --- | --- |
| A TCP proxy that sleeps | Rejected without building: it terminates TCP, so loss and congestion control disappear. |
| A namespace and a veth pair for each site, with tbf and nftables | No delay without netem. |
| One namespace, one TUN device, and a user-space queue for each link and direction | Chosen. |

Each site dials the hubs at an address of its own, which routes to the TUN device. The shaper swaps the packet's source
and destination and writes it back. A swap leaves the IP and TCP checksums valid, so nothing else is rewritten, and both
ends still listen on loopback. The destination port tells the direction. An unprivileged process cannot connect its
namespace to the host's, so clients come in through a Unix socket.

Measured with `TestingLinkProbe PROFILE 8` (one BBR connection, 8 s of payload at the nominal rate, 2,000 datagrams),
three at once on a busy 32-core machine:

| Profile | TCP payload, Mbit/s | Round trip, ms | Loss |
| --- | --- | --- | --- |
| `1mbit,40ms,2%` | 0.96 | 43.1 | 2.3% |
| `20mbit,40ms,0.5%` | 19.0 | 42.9 | 0.75% |
| `200mbit,80ms,0.5%` | 133 | 82.7 | 0.8% |

Headers take 3.5% of the link. The last row includes slow start and loss recovery with the kernel's default socket
buffers; whether those or the shaper limit it was not separated. The loss generator has a fixed seed, so the three loss
figures are not independent samples.

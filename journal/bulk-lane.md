# Bulk data: its own connection, or a shared one

## Problem

A save must not wait behind a transfer. Bulk bytes can be in its way in five places: the sender's
writer, the sender's kernel, the bottleneck's queue or a relay, the receiver's kernel, and a receiver
that is waiting for its disk.

## What was built

Two choices turned out to be separate, so there were four designs.

- **Own or shared.** Bulk gets a second TLS connection, or both lanes are cut into pieces on one, with
  urgent pieces first and an 8 MiB credit so that the reader never stops for the disk.
- **Fixed or steered.** Only the credit limits what is on its way, as in yamux or HTTP/2, or a window
  is steered by the pieces' round trips to 1.25 times what the empty path holds.

All four are in commit `77ba9bb`, in `BenchmarkLanes` of `internal/link`. The two-connection designs
were built as far as carrying frames; the mesh was never taught to dial and pair a second connection.

Each run sends bulk for 10 s beside a 4 KiB save every 20 ms, which takes another 0.2 MB/s. The kernel
used had no `netem`, so the path is a TUN device in a network namespace, with a drop-tail queue, delay
and random loss, under real TCP. The machine had 32 cores and other work on it (load about 20).

Cells are bulk MB/s, then the saves' round trip in ms at p50 / p99: each the median of three runs.

| Path | shared, steered | shared, fixed | own, fixed | own, steered |
|---|---|---|---|---|
| loopback, BBR | 1473, 0.7 / 4.6 | 1393, 0.9 / 8.5 | 1268, 0.2 / 1.3 | 1606, 0.1 / 0.3 |
| 100 Mbit/s, 30 ms, BBR | 11.6, 41 / 77 | 11.6, 306 / 381 | 11.6, 54 / 127 | 11.6, 42 / 49 |
| the same, CUBIC | 11.5, 42 / 67 | 11.7, 202 / 255 | 11.6, 51 / 61 | 11.6, 42 / 46 |
| CUBIC, 250 ms of router buffer | 11.6, 41 / 58 | 11.6, 288 / 463 | 11.6, 222 / 281 | 11.6, 42 / 46 |
| 10 Mbit/s, CUBIC, 500 ms of buffer | 0.94, 52 / 242 | 1.00, 1325 / 2178 | 1.00, 372 / 1008 | 0.94, 51 / 145 |
| 100 Mbit/s, BBR, 0.1% loss | 10.4, 77 / 179 | 11.6, 311 / 396 | 11.6, 44 / 113 | 10.6, 36 / 120 |
| 100 Mbit/s, BBR, 1% loss | 7.9, 76 / 187 | 11.4, 318 / 430 | 11.4, 57 / 136 | 9.3, 34 / 92 |

## What it showed

**The window matters more than the connection.** A second connection avoids only the queues in the two
machines. Behind a router with a large buffer, which is where home workers are, it still waits 222 ms,
and the steered shared connection waits 41.

**With the window, a second connection is still better for the tail**, by 10 to 30 ms on a clean
100 Mbit/s path, and by a factor of two when packets are lost: on one stream, a save waits for the
repair of a lost bulk packet.

**Steering costs throughput under loss**: a tenth at 0.1%, and about a third at 1%, because repairs
look like a queue.

## Choice

Shared and steered. A second connection buys its better tail only during a transfer, and is paid for
all the time: one more descriptor at each end of each pair, 16 KiB and a goroutine (`BenchmarkIdle`),
a second handshake, its own heartbeats, and a second relayed stream on the hub. Descriptors are what
bounds the devices in one process, and a hub. Opening it on demand would instead put two round trips
before each large save. And a session would have two sockets to pair, settle and reset together.

If lossy links turn out to be common, own and steered is the design to go back to.

## Where the limit moved

With real devices, 2 GB of large files left the sender out of credit three quarters of the time: one
goroutine hashed and wrote every chunk. Staging four frames at once took three alternating runs from
9.6, 7.4 and 9.4 s to 4.9, 6.7 and 5.7 s, at a load near 90. Reading the next frame while this one is
encrypted gave 4.9, 6.3 and 5.2 s. That is within the noise, so it was not committed.

## Wrong turns

- **Taking turns.** Urgent frames first shared a fair lock with bulk pieces. With a fixed window and a
  full socket, one save went out for each bulk piece, and the median reached 2.8 s. Bulk now waits until
  the urgent lane is empty.
- **System calls on another core.** With the cipher and the system calls each taking about half of the
  sender's time, moving reads and writes to helper goroutines looked like a doubling. It gave between
  0.9 and 2.2 GB/s with no clear gain, and was dropped before it was committed. The same trial showed
  what did matter: under BBR, pieces of up to 1 MiB gave 1.9 GB/s where 256 KiB gave 1.3.
- **Measuring the path with a large piece.** On a modelled 2 Mbit/s link its own sending time passed for
  the path's delay, and the queue reached 577 ms. The measuring piece is now 8 KiB.
- **Waiting eight round trips before a cut**, in place of four, did little for throughput under loss and
  nearly quadrupled the queue on that link.
- **Trusting any quick piece**: see [bugs/window-grew-on-pauses.md](bugs/window-grew-on-pauses.md). That
  fix came after the table. It left the clean paths as they were, and cost about a tenth more of the
  throughput at 1% loss.

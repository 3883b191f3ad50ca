# The transport

## The problem

Every figure had come from a link with no slow start and no loss, above a kernel that ran BBR. Users' kernels run CUBIC, which
forgets its window after a moment's quiet and takes each lost packet for congestion. On a link that acts on packets (`test/wan`), a save of
450 kB took three times its floor, and 18 times with 1% loss. A transfer at that loss used 4% of the link. A program without privileges cannot choose
another congestion control, so the cure had to be in the process, over UDP.

## The designs

All four are in `fd1730d`, where `LOCKBOX_TRIAL` picks one.

| Design | |
|---|---|
| KCP | The same TLS and lanes as on TCP, over `xtaci/kcp-go`: quick resends, two repair packets to twenty, and no congestion control but the bulk lane's own window. |
| Reno | QUIC as its library comes, with a stream for each lane. |
| Model | The same, with [our model of the path](path-model.md) for its congestion control. |
| Model and repair | The same, and saves go as datagrams with Reed-Solomon repair shards while the path is lossy. |

This is the p90 in ms of 30 saves, each after a second's quiet (`bench path-save --scale 0.75`). The four ran at once on one idle machine, beside Syncthing
1.30, whose better transport is shown. TCP is a2ab180, from another run on a busy machine, which added about 10 ms.

| Save, round trip, Mbit/s | Loss | Floor | TCP | KCP | Reno | Model | Model and repair | Syncthing |
|---|---|---|---|---|---|---|---|---|
| 66 kB, 30 ms, 100 | | 35 | 113 | 46 | 52 | 42 | 40 | 63 |
| | 1% | | 199 | 53 | 129 | 72 | 41 | 177 |
| 450 kB, 30 ms, 100 | | 66 | 209 | 94 | 80 | 79 | 81 | 91 |
| | 1% | | 1,222 | 101 | 825 | 109 | 86 | 771 |
| 600 kB, 35 ms, 30 | | 195 | 307 | 419 | 225 | 216 | 219 | 228 |
| | 1% | | 2,128 | 453 | 1,394 | 248 | 434 | 1,240 |
| 1 MiB, 10 ms, 500 | | 27 | 107 | 75 | 56 | 46 | 43 | 43 |
| | 1% | | 1,150 | 54 | 650 | 86 | 51 | 622 |
| 1 MiB, 150 ms, 500 | | 167 | 656 | 201 | 232 | 181 | 187 | 298 |
| | 1% | | 13,158 | 254 | 8,012 | 469 | 190 | 8,267 |
| 200 kB, 150 ms, 5 | | 470 | 961 | 7,006 | 562 | 499 | 510 | 631 |
| | 1% | | 2,209 | 5,665 | 2,100 | 651 | 528 | 1,883 |

The 434 was the model's, not repair's. In another run on a very busy machine that build was at two to nine times the floor on most large saves. After
[the model's later changes](path-model.md#what-went-wrong) the same case took 234, in this same run.

| A transfer at 30 ms | TCP | KCP | Reno | Model |
|---|---|---|---|---|
| Share of 100 Mbit/s at 1% loss, % | 4 | 64 | 5 | 70, and over 90 after those changes |
| A 4 KiB save beside it, behind 250 ms of buffer, p90, ms | 48 | 67 | 128 | 46 |
| Share beside a CUBIC download, with 15, 50 and 200 ms of buffer, % | 34, 23, 16 | 45, 22, 14 | 63, 71, 45 | 57, 42, 42 |
| A 4 KiB save 2 s after a tenfold drop, p90, ms | 110 | 642 | 87 | 50 |

## The choice

KCP's repair packets show what they are worth on a fast path. On a slow one it floods the router and resends the flood, and with 15 ms of buffer it
left the download only 25%. Pacing it would mean writing the same model, for a protocol whose acknowledgements anyone on the way can forge. Reno
cures the quiet and not the loss. The model cures both, but each loss near a save's end still costs a round trip, and on a long path that
alone is twice the floor. So **model and repair** won. Striped TCP only divides the cost of slow start and of loss by the number of sockets, so it serves [the relay](relay.md#slow-start-on-both-legs) alone.

The price is the library. `quic-go` has no way to replace its congestion control, so Lockbox uses Hysteria's fork, `apernet/quic-go`. It is pinned to a commit, is three
minor versions behind, and links uTLS, which we do not call. Only `link/control.go` needs the fork.

TCP stays for members under 3 ms away, where slow start costs next to nothing and the kernel does more of the work, and wherever UDP does not pass.

## Repair above QUIC

Repair packets could have gone below QUIC, over its ciphertext, with no logic for resending. They would then have been outside its congestion control, and a
wrapped socket loses the kernel's batching. A stream cannot be read past a gap, so repair beside a stream is of no use either. Hence `internal/mend`: blocks
go as datagrams, a note on the stream says that they have gone, and the receiver asks there for what it could not rebuild. The sender has no timer. A block has at
most 64 shards, since rebuilding inverts a matrix of that size. Transfers need none of this: a resend delays nobody there.

## Sealed

QUIC's buffers are in the process. A reset returns once its loop has stopped, so nothing is left to resend, and a killed process leaves nothing in the kernel. As on TCP, a
link is reset only if the peer has not confirmed all the frames with wraps. One difference remains: a spare repair shard or a needless resend of a frame
that the peer has confirmed can still leave. It is encrypted to that peer, which has the frame already.

## A peer that has vanished

UDP has no reset from a dead process's kernel, and [the hedge](sending-a-save.md) waited for twice the peer's lag plus the save at 8 MiB/s. The link knows sooner, since QUIC acknowledges
every second packet. The others now get a save once the first peer's packets are a fifth of a round trip overdue: 66 kB went from 159 to 80 ms. Looking just once was not enough. A large save's
first packet leaves some milliseconds late, so it was not overdue yet, and 450 kB stayed at 282 ms until the look was repeated.

The limit is that fifth of a round trip, a whole one, and the floor: 102 ms for 450 kB, against a goal of 126. Three things kept it from there.

- All the other peers got the save at once, and shared the uplink: 182 ms among five devices. Now only the next quickest does, and it takes 107 on a made-up clock.
- That failed at first, since a lone packet's acknowledgement is held back for 25 ms, and so every peer that had just been sent a report looked silent. Silence now counts from the second packet.
- Real processes took either 116 or 130 ms. *Overdue* was measured against the last round trip, which a second earlier had had the previous save's queue in it. After a quiet spell it is now the empty path's: 113.

## On a busy machine

These runs are of builds before those of [the published ones](figures-of-0.1.md#networks). The busy machine had a load of 50 to 300 on its 32 cores. The first table is the p90 in ms of a save
after a second's quiet, with the goal judged on the idle run.

| Save, round trip, Mbit/s | Loss | Floor | Idle (cba7160) | Syncthing, in that run | | Busy, three runs (d955b95) | Release 0.1.0, busy |
|---|---|---|---|---|---|---|---|
| 4 kB, 30 ms, 100 | | 30 | 35 | 52 | met | 55, 45, 58 | 42 |
| | 1% | | 35 | 52 | met | 58, 43, 53 | 44 |
| 66 kB, 30 ms, 100 | | 35 | 41 | 64 | met | 65, 51, 57 | 113 |
| | 1% | | 41 | 146 | met | 70, 54, 64 | 199 |
| 450 kB, 30 ms, 100 | | 66 | 79 | 92 | met | 99, 90, 111 | 209 |
| | 1% | | 84 | 862 | met | 106, 89, 110 | 1,222 |
| 600 kB, 35 ms, 30 | | 195 | 220 | 228 | met | 259, 225, 256 | 307 |
| | 1% | | 234 | 1,301 | met | 1,989, 237, 277 | 2,128 |
| 1 MiB, 10 ms, 500 | | 27 | 47 | 42 | **missed** (1.8) | 153, 75, 145 | 107 |
| | 1% | | 50 | 637 | met | 146, 106, 165 | 1,150 |
| 1 MiB, 150 ms, 500 | | 167 | 187 | 297 | met | 398, 349, 376 | 656 |
| | 1% | | 192 | 8,285 | met | 689, 503, 554 | 13,158 |
| 200 kB, 150 ms, 5 | | 470 | 515 | 628 | met | 537, 527, 546 | 961 |
| | 1% | | 526 | 2,275 | met | 549, 540, 563 | 2,209 |

The second is a transfer at 100 Mbit/s and 30 ms. Its last column is the first build with QUIC, under a load of 15.

| | Goal | d955b95 | | Release 0.1.0 | ceba20d |
|---|---|---|---|---|---|
| A transfer's share of the link at 1% loss, % | 80 | 75, 79, 76 | **missed** when busy | 3, 4, 5 | 94 |
| A 4 KiB save meanwhile, p90, ms | | 67, 52, 61 | | 143, 120, 132 | 51 |
| Its share with no loss and 250 ms of buffer, % | 80 | 80, 88, 81 | met | 94, 95, 95 | 95 |
| A 4 KiB save meanwhile, p90, ms | | 65, 52, 62 | | 59, 53, 66 | 44 |

We had put the transfer's lower share down to the load. It was [the receiver's window of requests](path-model.md#what-went-wrong).

Three later runs (e5befd9) shared three cores of that machine among several rows. Six figures that are met when idle were missed: 1 MiB at 150 ms took 332 to 340 ms three times, and at 10 ms with loss 56 and 62.
600 kB with loss once took 1,589 ms, as TCP would; we believe that its session began on TCP, but did not keep the log. Beside a download behind 15 ms of buffer, one run of four took 63%.

## What stops it

- **The floor has no headers in it.** Padding adds 2%, and QUIC, UDP and IP 4%. A transfer cannot pass 96% of the link.
- **Nor has it any device**, apart from one fsync. [The trace of a save](sending-a-save.md#what-the-slow-saves-waited-for) has 3 to 5 ms of them and of the link's timers.
- **A busy machine** reads as a slow path, since its pauses stretch a train as a queue would. With a load of 100, 1 MiB at 150 ms took twice its floor. The link is a process
  on that machine too, so we do not know how much of that a real network would show.
- **A relay** is TCP, with [limits of its own](relay.md#slow-start-on-both-legs).

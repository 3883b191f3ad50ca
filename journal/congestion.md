# How fast to send, on any path

## The problem

[The first model](path-model.md) was tuned on steady links. It read jitter as a queue and slowed to a crawl on Wi-Fi. It did not
see a policer. Each of a device's paths took the whole uplink for its own. And the QUIC library replaced it with Reno whenever a
peer's address changed. A model that is tuned on the paths it is judged on will always look good, so the judge came first.

## The judge

`test/paths` draws a path from a seed: rate, round trip, buffer, jitter, loss, policer, changes of rate. It runs the real control
over it on a made-up clock. Half of the seeds are for tuning. The other half (`-judge`) gave the table below and were not tuned on.
Packets have a fixed size there, so a changing MTU is tested on real packets instead: see [stalls.md](stalls.md).

## Options

Per cent of 300 judging paths that meet each goal. In brackets is the figure that 95% of them stay under.

| Goal | First model | BBR, warm start | The same, amended for Wi-Fi | **Chosen** |
|---|---|---|---|---|
| Saves: p90 within 1.5 × the floor | 81 (1.98) | 89 (1.72) | 93 (1.62) | **94** (1.54) |
| Large saves: the same | 75 (2.85) | 84 (1.97) | **92** (1.54) | **92** (1.60) |
| The first save on a new path | 68 | 67 | 67 | **80** |
| A transfer within 1.3 × the floor | 79 (3.17) | 77 (2.07) | 86 (1.54) | **93** (1.33) |
| A call beside it waits at most 30 ms more | 64 (327) | 50 (219) | 47 (200) | **89** (51) |
| That call loses under 1% | 64 (23) | 70 (14) | 63 (37) | **85** (3.8) |
| The call's wait beside three devices | 44 (450) | 40 (435) | 39 (373) | **83** (58) |
| A CUBIC download keeps 35% | 78 | 78 | 70 | **91** |
| We keep 25% beside it | **95** | 93 | 93 | 90 |
| Saves beside the device's own transfers, within 2 × | 27 | 8 | 7 | **80** |

BBR was written from the IETF draft, with a warm start after RFC 9959 and our repair packets. Its paths were not coupled, which
explains the last row, and it did not undo a loss that proved spurious. Amended, it is level on saves. It loses on what it does to
the rest of the household. Commit `b2301bb` has BBR and the first model; `7b14b8e` has BBR beside the chosen one
(`-design bbr`, `-design bbr-wifi`). The last column was measured at `69411bd`, before the rule for heavy reordering and a gentler warm start.

## What each part buys

One part was switched off at a time, on 150 tuning seeds. Figures are per cent of paths that meet the goal.

| Without | Changes |
|---|---|
| The warm start | Saves 94 → 19 |
| Repair packets | Saves 94 → 82 |
| Dips, which measure the empty path | Three devices 79 → 48, our share 92 → 68, transfers 95 → 89 |
| Clocks that agree (up to 4 s apart) | Three devices 79 → 46: dips must coincide, or each sender takes the others' queue for the path |
| The ceiling after losses | The call's loss 87 → 78 (4% → 20% at the 95th percentile), CUBIC's share 96 → 83, saves 94 → 88 |
| Claiming a share in a crowd | Our share 92 → 85 |
| Coupling a device's paths | Saves beside transfers 83 → 16 |

## Tried and dropped

| Idea | What happened |
|---|---|
| Restore the rate after a dip | The queue ran away. |
| A floor under the ceiling, from the remembered peak | Over 30% loss when the peak was stale. |
| A first window of 32 kB for transfers | Transfers 95 → 91. |
| Raise the ceiling over 2.5 s | Transfers 95 → 93. |
| Claim a share only when a crowd is certain | 13 to 19% beside CUBIC behind a 200 ms buffer, on real packets. |

Traps for whoever changes it: our own queue can pass for jitter; under jitter nothing corrects a rate that is too high; a spell
that shared the uplink remembers too low a rate; seven new paths each keep the whole first guess; and datagrams can starve a stream.

## On real packets

40 Mbit/s, 30 ms, up to 25 ms of jitter, 0.5% loss and 1% reordering (`lockbox-lab bench`, row `path-wifi`), on 8 idle cores:

| | Lockbox | Syncthing 1.30 |
|---|---|---|
| 66 kB | 78 ms | 259 ms |
| 900 kB | 281 ms | 2,518 ms |
| 20 MB | 4.54 s | 46.3 s |

That transfer equals the kernel's BBR and is nine times its CUBIC. On 12 drawn paths (`path-drawn`) transfers ran at 91 to 103% of
BBR, and saves met the goal on 11. Syncthing was 2 to 5% ahead on two clean paths of 4 to 5 Mbit/s.

Two separate machines on that Wi-Fi path gave 82 ms, 283 ms and 4.5 s. They also found what the judge had not: with 2% loss and 10%
of packets overtaken, 20 MB took 44 s, because every cut in the rate was followed by more "losses". The control now notices that
its cuts are futile. The same path gives 99 ms, 311 ms and 5.0 s; the kernel's BBR takes 5.2 s.

## What is still wrong

- The goal was 95% of paths, for saves and for transfers. The misses are policers, links under 10 Mbit/s, buffers far shorter than
  the round trip, and long paths whose rate falls.
- Behind a policer a call loses 1.3%. The goal is under 1%.
- 1 MiB over a lossy 10 ms link is 10 to 35% slower than it was, and several other single saves are just over the 5% that was allowed. One round on fefc700 was far slower in most rows.
  On a made-up clock, stalls of about 3 ms give its very figure: 1 MiB at 500 Mbit/s and 150 ms has a p90 of 320 ms, and sometimes 480. The packets that gather in a stall arrive at once, and overflow the receiver's queues, so a block needs a resend.
  The QUIC library keeps 128 datagrams, which is 2.4 ms at that rate, and drops the rest after acknowledging them. We infer that the round met a busy host, and have not counted such drops on real packets.
- Under about 5 Mbit/s a save of 64 kB or more may take the bulk lane, which has no repair packets. On a path of 150 ms and 1% loss that
  raised the p90 of 200 kB from 532 ms to 650, and looked like a fault of the control. A save now stays on the urgent lane unless a chunk
  takes longer than a round trip, too.
- A rate from a busy moment outlasted many saves. A save now [tries for more](slow-saves.md#a-rate-from-a-busy-moment).
- Steady small requests kept a spell open, and could pass for the path's limit. [slow-saves.md](slow-saves.md) has the cure.

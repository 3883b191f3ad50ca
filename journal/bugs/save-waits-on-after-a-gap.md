# A save waits on after a gap

**Found by** `TestSaveThatWaitsThroughAGap`, which failed 4 runs of 42 on its fake clock: 3.8 to 12 round trips beyond the floor, against a limit of 3.7. 46a7575a fails it too.

**How it was traced.** The phase of the hub's beats decides when a device that is cut off is held: 3.3 to 5.3 s into the gap. Gaps of random length, with a log of holds, pongs,
sessions and frames for each slow save, gave 3 in 400. Forcing the hold close to the end of the gap gave the second cause below.

| Round trips | Cause | Fix |
|---|---|---|
| 6 to 12 | A held device asks the keepers again at the first pong after a time alone. The hold also starts a QUIC handshake, which is sent again after 200 and 600 ms. If that got through before the next ping, the device was no longer alone when the pong came. It asked only at its next fixed step, or through a member. | A session that ends a time alone has the keepers asked too. |
| 6.49 | The save reached the depot just before the hold, and the members began to fetch it from there. Then the author sent it to them, chunks and all. A version that is being fetched was not looked at again, so the receipt waited for the depot. | A version that comes again ends its fetch if its content is whole. |
| 3.84, once | By arithmetic, not by a trace. After 5 s of silence a waiting save's probes were 50 ms apart. The hold can come up to one such pause and a round trip after the gap, and costs three round trips. | The pause is 1/250 of the silence, not 1/100, so it stays at 25 ms until past the latest hold. That is about 540 small packets to a vanished peer, where there were 310. |

None of these changes when a device is held or what frees it. Afterwards the slowest of 1,200 saves, in gaps of 0.8 to 6 s, took 3.6.

We first suspected a redial's back-off. It played no part.

**Left.** A second hold within a round trip of the gap's end costs 120 ms more, since its first query gets no answer. Only a wake-up or a new address can cause one.

**Test.** `TestSaveThatIsHeldAsAGapEnds`, which took 6.30 and 6.49 every time, and now takes 3.06 and 2.62.

# A slow uplink can take much longer to make a second copy

**Found by** the last run of earlier cases, in which `q5-edit-outlives-its-base` ran out of time. It had passed the run before.

**Symptom.** A cache with `--upload-limit 100kB` returns from a partition with an edit of 31 MB, and has two members in reach. Usually the edit is synced after about 330 s.
In other runs it had sent 45 MB after 490 s, and still had the only copy. The case gave up after about 590 s, while `sync` was still waiting. `status` was right meanwhile, and the file was kept.

| Program | Slow runs, on a busy machine |
|---|---|
| 52a241d (0.2.0) | 0 of 6 |
| a63074bc | 2 of 6 |
| 7e33fc7c | 6 of 12 |

So it probably came with a fix between the first two.

**Cause.** A trace of the frames showed it. One member asked as a reader, and the other for a second copy. Only the second kind of answer kept a peer's place until it asked again.
So whenever the reader had nothing waiting, the other was sent a frame too: 3.5 to 4.2 MB of a file of 6.

**Wrong guesses.** That it took an overloaded machine. That two peers of one class were taking turns.

**Fix.** A reader keeps its place too, and under a limit frames for others add to its time. In four runs each at 100 kB/s, 6 MB took 96 to 103 s before, and 62 to 68 s after. The two parts were not timed apart.

**Test.** `TestAPeerThatAsksForAnAwaitedSaveKeepsItsPlaceToo`.

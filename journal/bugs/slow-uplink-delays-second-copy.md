# A slow uplink can take much longer to make a second copy (open)

**Found by** the last run of earlier cases, in which `q5-edit-outlives-its-base` ran out of time. It had passed the run before.

**Symptom.** A cache with `--upload-limit 100kB` returns from a partition with an edit of 31 MB, and has two members in reach. Usually the edit is synced after about 330 s.
In other runs it had sent 45 MB after 490 s, and still had the only copy. The case gave up after about 590 s, while `sync` was still waiting. `status` was right meanwhile, and the file was kept.

| Program | Slow runs, on a busy machine |
|---|---|
| 52a241d (0.2.0) | 0 of 6 |
| a63074bc | 2 of 6 |
| 7e33fc7c | 6 of 12 |

So it probably came with a fix between the first two.

**Cause.** Not known. The bytes sent would fit a device that gives the same chunks to both members. No slow run was followed to its end.

**Wrong guess.** That it took an overloaded machine.

**Not fixed.** No fix was tried. It has no script, since a slow run takes ten minutes.

# The bulk window grew whenever the sender paused

**Symptom.** A trace of a new device's first sync, at 100 Mbit/s and 30 ms, showed the window at 0.5 MB
for six seconds and then at 1.1 to 1.6 MB. The path holds 0.4 MB, so the rest was a queue in front of
every save.

**Cause.** One short round trip was taken as proof that the window fits. After any pause the path is
empty, so the first piece is quick whatever the window is.

**What let it in.** The model and the benchmark both had a sender that never paused.

**Fix.** A short round trip grows the window only if the piece left with two thirds of a window on its
way.

**Test.** `TestWindowDoesNotGrowOnPauses` in `internal/link`. Before the fix, its batches queued for 58
to 144 ms.

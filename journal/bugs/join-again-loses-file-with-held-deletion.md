# Joining again gave effect to a deletion that was being held

**Found by** the tester of upgrades, and by the tester of circles.

**Symptom.** A laptop compressed a synced file and was lost while it sent the result. A tablet rightly went on showing the original. It was evicted too, and joined again. The file was then on no device and in no history, and `verify` passed.

**Cause.** `attic.Home.Read` worked out the old folder by rules of its own, without package `firm`. It showed every strike and move, whatever that followed.

**Fix.** That code is gone. `replayAttic` makes a second replica in memory, which shares the chunks and rebuilds its index from the old segments, as any device does that has lost its table.
So the code that showed the folder says what it showed. Two kinds of edit are then shown on top, as before, since a member may have the rest of them: one that is damaged here, and one made here to an absent file.
A new circle has no such member. It leaves those out, and keeps as history an edit that was whole but held.

**Not taken.** The review proposed that `join` store the waiting set in the old index. That file would need authenticating, would need the doomed set beside it, and would be absent from a home that 0.2.0 had left halfway through.

**What let it in.** The simulator counted joining again as a lost disk, so nothing was owed to a device that returned. It is now owed each text that it showed whole (`test/sim/returning.go`).
The first form of that check raised four false alarms in 5,000 schedules: it looked only at what was synced, and a killed device had a later save in its page cache. It now asks for what shows either way.
Even so the old code failed only 1 of 8,000 random schedules, since links there are fast and a last holder is rare. It fails 35 of 40 takes of the new scene `last-holder-returns`.
The random scene `returning` showed a second false alarm: a device had itself deleted a file between two returns.

**Cost.** The first start of a new circle with 20,000 files took 1.8 s, against 1.2 s on 0.2.0 (one run each, on a busy machine).

**Test.** `TestHeldDeletionTakesNoEffectInANewTenure`, for `join` and `init`.

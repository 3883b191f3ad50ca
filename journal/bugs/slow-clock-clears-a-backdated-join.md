# An upgraded device with a slow clock cleared a backdated join

**Found by** a model testing [the fix that marks bounds](../dating-a-join.md). 0.4.0 leaves every backdated join in.

**How it showed.** Upgraded hubs saw a thief's backdated join come late. A desktop of 0.4.0, whose clock was 3 s slow, stored it too. Once upgraded, that desktop ran `evict --since`, and the thief's machine stayed.

**Cause.** The time of the desktop's log is a bound, and the earliest word wins. By the slow clock the bound came before the hubs' time.

**Fix.** A device's bound is a minute after its log's time, which is still true.

**Left.** With a clock that is slower than that, the join counts from its date, as in 0.4.0. `admin evict` asks only the hubs. A wider margin would evict more old members where a new hub gets the log soon after its last change.

**Test.** `TestAnUpgradedDevicesSlowClockClearsNoBackdatedJoin`.

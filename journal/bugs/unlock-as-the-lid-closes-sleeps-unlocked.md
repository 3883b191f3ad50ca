# An unlock that ended as the lid closed slept unlocked

**Found by** a model testing 0.4.0, with a stand-in for logind.

**Symptom.** Under the hub policy, an `unlock` ended just after a sleep was announced. The laptop slept and woke with its folder open.

**Cause.** A locked image follows logind only once it has a key, and heard only later signals.

**Fix.** It subscribes, and then reads `PreparingForSleep`. Any device that starts during that time acts as if it had heard the signal.

**Test.** `TestAnUnlockThatEndsAfterASleepIsAnnouncedLocksAgain`.

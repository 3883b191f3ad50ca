# An export of a backup confirms a lock for the real device

**Found by** the tester of circles. **Not fixed.**

**Cause.** `Latch.close` signs `locked` for the export's spell. A keeper's account has only the latest opening, so the real device's open spell is forgotten.

**Design, untried.** An export cannot know that it reads the only copy, so it should confirm nothing, which gives `unknown`. A copy that is started and stopped would still mislead. For that, keepers must remember each spell that has not been confirmed as ended.

# A rescue kept a stolen phrase if the helpdesk had been first

**Symptom.** `admin evict --since` had evicted the device that a thief admitted. The rescue then neither replaced the phrase nor said that it was known, and offered to take that device's work.

**Cause.** It judged the phrase by the keys that it had to evict itself.

**Fix.** It goes by every key that the lost devices have admitted since, evicted or not, and offers the work of none.

**Test.** `TestARescueReplacesThePhraseThoughTheHelpdeskHasEvictedTheThief` in `test/e2e/rescue`.

# A stopping server left a token's key open

**Symptom.** Found by a model running the tests. `TestRepeatsAtOnceSignOneEviction` ended with blocked goroutines in about one run in forty on a busy machine.

**Cause.** `admin serve` closed its tokens' keys in a last round over them. If the stop came in the middle of a round, that counted as the last, and the keys before that point stayed open.

**Fix.** It closes all that are open as it returns.

**Test.** `TestAStopInTheMiddleOfARoundClosesEveryKey`.

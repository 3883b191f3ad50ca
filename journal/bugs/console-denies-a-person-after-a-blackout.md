# After a blackout, the console denied a real person

**Symptom.** Every hub lost its disk while Ann's devices were off. Her page said that no device of hers had reached a hub, and to check the name.

**Cause.** Only `evict` and the answers about the whole fleet asked whether the hubs had lost records.

**Fix.** Every look-up of a user that finds nothing now asks, in `doubtAbsence`, and so does a search. The answer is partial if the user was enrolled before the loss, or if the register has yet to be refilled.

**Test.** `TestEmptiedHubsDenyNobodyInTheConsole`.

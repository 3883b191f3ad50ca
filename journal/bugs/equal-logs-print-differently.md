# Equal logs were listed in different orders

**Symptom.** After a forked circle healed, two devices had the same epoch, but `lockbox log` differed between them.

**Cause.** A log keeps its records in the order of arrival, which is causal but not unique, and the command showed that.

**What let it in.** Without a fork there is only one causal order.

**Fix.** Records are listed by depth, and then by id.

**Held by.** `TestForkedCircle` in `test/e2e`.

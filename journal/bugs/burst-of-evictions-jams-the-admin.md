# A burst of evictions jammed the admin

**Found by** a model testing 0.4.0, with 80 hubs.

**Symptom.** Of evictions that came at 250 a second, one in twenty was accepted in time. Each admin command also grew slower with every revocation, and each eviction cost a hub CPU though it kept no share.

**Cause.** Each eviction asked every hub up to three times, and nothing limited how many ran. Each exchange with a hub adopted all of the register's lists again. A hub tried all 256 shelves of an empty vault.

**Fix.** Callers [share rounds](../evictions-in-a-burst.md). Lists are followed only when the register or the list has changed. The vault opens only the shelves that exist.

**Tests.** `TestAnEvictionInABurstCostsLittleMoreWithManyHubs`, `TestASharedRoundBeginsAfterEachOfItsCallersHasAsked` and `TestASharedRoundEndsWithItsLastCaller`. The lists' and the vault's costs were measured, and have no test.

# An eviction that arrived late hid a last copy

**Found by** the tester of the operator's tools. The tablet was evicted on an offline desk. The laptop was lost before it heard, and its eviction sealed the last copy with no warning.

**Cause.** The fix of [two-lost-devices-seal-every-copy](two-lost-devices-seal-every-copy.md) went by the record's date, which does not say when the target heard.

**Fix.** The preview also warns of each eviction that the target has not confirmed seeing.

**Test.** `TestAnEvictionThatTheTargetNeverSawIsWarnedOf`.

**Left.** Nobody confirms a leave, so that still goes by its date.

# Removed keepers call sealed laptop unsealed

**Open.** Found by a model testing 0.3.0 and its fixes. Once every hub that kept an evicted device's share has been removed, `sealed_by_eviction` may say `no` though its disk is sealed.

**Harm.** a false alarm: `no` for a disk that is sealed.

**Cause.** `sealTally.sealing` (admin/seals.go) says `unknown` after a removal only if some hub still has an account. Without one, it cannot tell the device from one that never took up the policy.

**How often.** 2 of 2, and 1 of 1 in 0.3.0. The control passes.

**Test.** [Its script](../../test/known/testdata/removed-keepers-call-sealed-laptop-unsealed.py) is expected to fail.

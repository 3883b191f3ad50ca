# A slow listing wrote off a new deposit

**Found by** a model testing 0.3.0's connectors.

**How it showed.** A laptop deposited 70 MB while the bucket took 25 s over a listing. The desktop could not get the file, though the bucket had it.

**Cause.** `Audit` listed the home first, saw a new pack of size 0, and took that for absent once the pack had been sealed.

**Fix.** `Audit` judges only packs that were sealed before it began, and its result is only a reason to read. Invariant: only a read marks bytes as missing. See [what a depot misses](../depot-missed.md).

**Test.** `TestAListingWritesNothingOff`.

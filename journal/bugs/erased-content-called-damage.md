# A device with all its content erased did not say that it was catching up

**Symptom.** In the outside check (seeds 25 and 27), a device restarted without `store/chunks` answered reads
with `damaged`, or `EIO` on the mount, until it had refilled. It did not report `catching-up`. Worse, in seed 14 it told an
emptied peer that its store was complete, and offered it nothing. That peer then said that every file was missing.
Nothing was lost.

**Cause.** Only a missing or damaged index marked the store as unfilled. Missing chunks were handled one file at
a time, like a flipped bit.

**What let it in.** The test of this case accepted either error.

**Fix.** An index that has outlived every pack marks the store as unfilled, and an unfilled store answers
`catching-up` for content that it lacks. Partial damage is still named as damage, so that one bad file does not
stop an offline laptop from listing its folder. An emptied device that reached only a damaged one could still call
the damaged files missing, until [that was closed too](refill-ended-too-soon.md).

**Test.** `TestEmptiedStoreRefillsAndCountsAsNoCopy`.

**In format 2** lost content no longer bears on which files exist, so the worse half cannot happen. Such a device lists its folder,
and fetches a file as it is read. At first it again said `damaged` if no holder was in reach, which sends a user to the wrong remedy. The index
now keeps the set of versions that went with the packs, and those give `catching-up` until every member has answered:
`TestErasedContentIsCalledCatchingUpUntilEveryMemberHasAnswered`. Marking the whole store as unfilled, as format 1 did, would have hidden a folder whose names are all known.

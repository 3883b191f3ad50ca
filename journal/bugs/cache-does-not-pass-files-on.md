# A cache did not pass on the files that it did not keep

**Found by** the tester of connections.

**Symptom.** A laptop reached only one member, a cache, which reached two others. The laptop listed their files, and could never read some.

**Cause.** A cache leaves alone whatever two other members have, and knew nothing of who could reach them.

**Fix.** A device tells its caches what it wants and has found no member in reach to offer, at two looks 2 s apart. A cache counts a quarter of its size of that, or one file, as needed, until the device reports it.
All else is the usual fetching and dropping.

**Not taken.** Passing a reader's request on would not sync anything, and two caches would wait on each other for a chunk that nobody has. Letting the cache guess from a peer's report
would have it download whatever a new member is still fetching from elsewhere.

**Cost.** A new message, which 0.2.0 skips, so both ends need this release. A file comes some 4 s later than through a full member, and a read fails until it has.

**What is left.** Reports are not passed on. Once the cache has dropped a file, the laptop knows of no second copy, so `status` says that the file is only there, and `sync` does not end
([script](../../test/known/testdata/sync-behind-a-cache-never-ends.py)). That errs on the safe side. To end it, a receipt would have to count hearsay, or the cache to keep everything.
The firm mark will not do as hearsay: it says that a version once had two copies, and stays when they are lost.
Nor is a file passed along two caches in a row, or to a cache that only reads it, if that cache remembers two other holders.

**Tests.** `TestACachePassesOnWhatItDoesNotKeep` and `TestACacheFetchesNothingForAMemberThatReachesAHolder`.

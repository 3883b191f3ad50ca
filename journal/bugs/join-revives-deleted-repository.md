# A join brings back a deleted repository

**Open.** Found by a model testing the core after the first fixes to 0.3.0, which has it too. Three devices changed a repository apart, and it was then deleted everywhere. When a fourth joined, it came back on all of them. No bytes are lost.

**Cause.** Not traced. In all four directed hits, two of the sides were equal. The newcomer may meet the old versions in another order, park a spent side, and copy it.

**How often.** One run in five, so a pass proves nothing.

**Test.** [Its script](../../test/known/testdata/join-revives-deleted-repository.py) is expected to fail.

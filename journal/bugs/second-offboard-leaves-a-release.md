# Second offboard leaves a release

**Open.** Found by a model testing 0.3.0 and its fixes. Neither a suspension nor a repeated `admin offboard` ends an unused release.

**Harm.** An admin who offboards again to take back a release gets exit 0, and the laptop still opens.

**Cause.** `offboardNames` signs no notice for someone who is `shutOut`, so `EndsRelease` (748f66f3) sees no later act.

**How often.** Always, and in 0.3.0 too.

**Test.** [Its script](../../test/known/testdata/second-offboard-leaves-a-release.py) is expected to fail.

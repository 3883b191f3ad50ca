# mv onto a link took `..` as text

**Symptom.** Found by the tester of the fixes to commands. With `s -> real/sub` and `l -> s/../t`, `lockbox mv y l` replaced `t/y`. Other programs
write `real/t/y`.

**Cause.** The [fix that follows links](mv-onto-link-to-directory.md) joined a target to its directory with `path.Join`, which drops `s/..`.

**Fix.** A target's names are followed one by one.

**Test.** `TestMoveFollowsEachLinkBeforeDotDot`.

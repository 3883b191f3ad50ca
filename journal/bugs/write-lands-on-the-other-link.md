# A write landed on another hard link

**Symptom.** Found by the tester who checked a record of requests. Just after a move through the API had put a new file over one of two
links, a write to that name changed the other.

**Cause.** The kernel still had the old name, and does not say by which name it opens an inode. The open succeeded by the name that was
left.

**Fix.** For 30 s after a file has lost one of its names, an open gives `ESTALE` once, and the kernel looks again. The first try did so only until
the kernel had had the notice. The script passed, but the Go test failed within 30 rounds: an open can be on its way already.

**Test.** `TestOpenByALostNameMissesTheOtherLink`.

**Left.** `chmod` has the same few milliseconds. The kernel does not repeat `fchmod`, and the mount cannot tell the two apart.

# Odd but valid versions could wedge a name, a reader or a run

**Symptom.** Found by reading. A name with over 4,096 deletions could never be written again. Reading a file made of
one-byte chunks did not return. A version with another device's run number delayed that device's later saves.

**Cause.** A write named every deletion that it replaced, and a header holds 4,096. Read-ahead counted bytes, while
each chunk takes a 128 KiB buffer. Runs were told apart by number alone.

**What let it in.** No honest device makes these shapes.

**Fix and test.** A write names 1,024 at most, read-ahead counts chunks too, and a run includes its author.
`TestNameWithTooManyHeadsCanBeWritten`, `TestTinyChunksDoNotFillMemory` and `TestBorrowedNonceDoesNotDelayItsOwner`
hold it.

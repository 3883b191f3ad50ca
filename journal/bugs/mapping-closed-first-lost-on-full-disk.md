# Writes through the mapping of a closed file were lost on a full disk

**Found by** a model testing the stated limits in 0.3.0.

**Symptom.** A program mapped a file and closed it. The disk filled, the program wrote and saw no error, and a kill lost the change.

**Cause.** The pages came when no call was left to fail, and waited in memory for room.

**Fix.** A first fix, after the tester of clients had found this in an earlier release, failed the `close` only if under 1 MiB was free. Now the `close` allocates room for the mapped pages past the end of the file's draft, or fails. Pages that the store refuses are drafted from memory. This had been called a limit because reserving at the *open* would refuse large databases. Those keep their descriptors, so reserving at the close spares them.

**Left.** No reservation covers a program that rewrites its pages again and again while the disk stays full. There is none outside Linux, or on a disk without `fallocate`.

**Cost.** Closing a file that stays mapped for writing takes nine eighths of the mapped size until it is unmapped, and fails without that room. Each close of a file that was open for reading and writing reads its process's list of mappings.

**Test.** `TestMappingOfAClosedFileOutlastsAFullDiskAndAKill`, `TestClosingAMappedFileFailsWithoutRoomForIt`.

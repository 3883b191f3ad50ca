# A failed write deleted what `sync` had confirmed

**Found by** a model that tested the mount on full disks. 0.4.0 does not have it: it came with the `unfinished` copies.

**How it showed.** A recorder wrote a new file, and `lockbox sync` confirmed its first 3 MB. The disk then filled, one write failed, and the recorder closed the file. It was dropped, and its `unfinished` copy was deleted on every device. With a cache as the other device, no history had the bytes.

**Cause.** A new file that lacks a write is never saved. That rule was written when any file that had been open for two seconds already had a version. Since then such a file has only its copy, and letting go of the file took the copy with it, as it does after a save or a deletion.

**Fix.** The copy of a file that is dropped for a failed write stays, and is listed.

**Cost.** A long `cp` that fills the disk leaves a part behind, as it does on other file systems.

**Test.** `TestWhatASyncHasSavedOfAFileOutlastsItsFailedWrite`, for a new file and a rewritten one.

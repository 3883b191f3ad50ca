# A backup copied over a home gave later files to an evicted device

**Found by** the tester of the clients' record.

**Symptom.** A device was evicted and a file saved. A member's earlier backup was copied over its home with `cp -a`. It met only the evicted device, and sent it the file.

**Cause.** Both copies of the log went back, while the later segments stayed, since the backup had no files of those names.

**Fix.** A log that has removed anyone gets a third copy, named after a hash of its removals, so that it stays for the same reason as the segments. It is written before the other two,
and a start reads the union of all. A start also writes it for a home of an earlier release, if there is room.

**Tried, and taken back.** At first the store's own copy took a new name with each removal. An older home then had to write its log at the first start, which failed on a full disk
(`TestAHomeOfFormat2UpgradesOnAFullDisk`), and `TestExportAndEvictionLeaveFormat1AsItIs` names the old file.

**Not taken.** Noticing that a segment's epoch is unknown to the log. An epoch is a digest of heads, so that means trying every set of concurrent records, and it would still not say who was evicted.

**Cost.** One more durable write for each removal, and one more copy of the log on the disk. A home that is put back whole still knows of no later eviction, but has no later files either.

**Test.** `TestABackupCopiedOverAHomeForgetsNoEviction`.

# A backup copied over a home gave later files to an evicted device

**Open. Found by** the tester of the clients' record.

**Symptom.** A device was evicted and a file saved. A member's earlier backup was copied over its home with `cp -a`. It met only the evicted device, and sent it the file.

**Cause.** Both copies of the log went back, while the later segments stayed, since the backup had no files of those names.

**Tried, and taken back.** The store's copy of the log took a new name, `log-N`, with each eviction or leave, so that it stayed as the segments do, and a start read the union of all copies.
That passed the script. But an older home with a removal then had to write its log at the first start, which failed on a full disk (`TestAHomeOfFormat2UpgradesOnAFullDisk`), and
`TestExportAndEvictionLeaveFormat1AsItIs` names the old file. The thing to try next is to keep `log` as it is, and add the numbered copy only when a removal is written.

**Not taken.** Noticing that a segment's epoch is unknown to the log. An epoch is a digest of heads, so that means trying every set of concurrent records, and it would still not say who was evicted.

# A download needed twice its size on the disk

**Symptom.** A program set a new file's size to 240 MB and filled it at 20 MB/s, with 400 MB free. A write failed near 200 MB, and the file was gone. A slow export over an older file did the same.

**Cause.** Such a file is saved only when it is closed. The editor stored its chunks as they came, and the draft kept the same bytes. [A long copy's draft](../every-write-is-drafted.md#a-long-copy) already started
again from the store, but only until it was first synced, which is after two seconds. That first sync also wrote out again all that the draft had given up.

**Fix.** A synced draft starts again too, once it has a sixteenth of what has been written, from 8 to 64 MiB (`mount/draft_offload.go`). The editor builds on what it stored for that. It used to throw that
away, which would have wasted up to 4 MiB each time. The 240 MB now take 253 MB at their peak.

Only new ranges count, so a file that is overwritten for ever adds nothing to the store. A mount that stops pins what its drafts rest on, since the device may go on collecting.

**Cost.** The writer waits for a commit of the store and the draft's fsyncs at each such step.

**Left.** Databases, mapped files and writes that are scattered in runs of under 256 KiB keep whole drafts. A file under 80 MB can need more than 1.1 times its size, and a fast copy up to 64 MiB more.
A new file whose write has failed is still not saved.

**Test.** `TestALongWriteHasAShortDraftAndOutlastsTheDevice`, `TestSnapshotsOfADownloadStoreItOnce`.

# `status` said "Safe" just after a write through a mapping

Found by a model testing 0.4.0.

**Symptom.** A kill then lost the write.

**Cause.** The kernel had yet to hand the page over, so the mount knew of no change.

**Fix.** `status` first collects the mapped pages, as `syncfs` does.

**Cost.** A call to the helper for each `status`, while a file is open for reading and writing.

**Tests.** `TestStatusCountsAWriteThroughAMapping`.

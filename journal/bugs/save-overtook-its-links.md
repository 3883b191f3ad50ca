# A save reached a peer ahead of the versions that it was built on

**Symptom.** Outside seed 5016. One file was saved on d2, on d0 twice, and on d2 again, while d0 could not reach d1. Both d0 and d2 lost their stores 150 ms later. The first
version then stayed for good as a conflict copy of the last. No edit was lost.

**Cause.** A save is pushed by its author alone, and a third device waits 300 ms before it fetches one from someone else. So d1 had d2's two versions, and not the header of d0's
that tied them together. We inferred that from the record, and a test of those steps gave the same folder.

**What let it in.** We had made sure that a save is [not synced without its own link](synced-without-its-link.md), and took other devices' links to be their authors' business.

**Fix and test.** A push is preceded by the envelopes of other devices' links that the peer has not acknowledged, without their content. That costs nothing unless the file has just moved
between devices. `TestSaveTakesAlongTheLinksThatAPeerLacks`.

**Left.** It looks back 32 versions, and not past one that history has let go. Beyond that the peer gets the links from the usual comparison.

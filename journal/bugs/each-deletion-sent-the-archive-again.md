# Each deletion sent its program's open archive again

**Found by** a model testing the fixes made since 0.4.0.

**Symptom.** Moving 1,500 files of 200 bytes into a zip sent 25 MB, against 0.8 MB in 0.4.0, and took three to five times as long.

**Cause.** [A deletion follows its archive](deletion-overtook-an-open-archive.md), so each makes a version. The link kept up, and so carried each one's growing last chunk.

**Fix.** A version that is forced within 0.1 s of the last is withheld for up to two seconds, with the deletions that follow it. Of those that leave together, the content of the replaced ones is not pushed. A sync, a sleep or a stop ends the wait.

| Wait | Sent, in single runs on a busy machine |
|---|---|
| None | 27.6 MB |
| 0.7 s | 3.1 to 4.6 MB |
| 2 s | 2.4 MB, and 4.6 when load made the run three times as long |
| Until the end | 1.7 MB |
| Deleting after the close | 0.6 to 0.7 MB |

**Cost.** The time is no better: each deletion still seals and signs a version, and the run takes four to six times as long as deleting afterwards. A header can follow only what exists, so the cure is for the mount to put off the deletions. Every request would then need a case for names that are gone and not yet deleted. That was not built.

**Test.** `TestAnArchiversDeletionsDoNotEachSendItsArchive`.

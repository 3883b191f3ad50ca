# Writing to a home could add a recipient

**Symptom.** A join with no signatures, written into `identity/log` with a correct checksum, made its device a
member at the next start. The store would then be rewrapped for it.

**Cause.** A device skipped the signature checks on its own log.

**What let it in.** The threat model considered reading a disk, and not handing it back altered, as a backup or a
removable drive can be.

**Fix and test.** The log is verified at every start. `TestLogAlteredOnDiskAdmitsNobody` holds it.

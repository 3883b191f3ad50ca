# Many open files stopped the device

**Found by** a model testing heavy loads in 0.3.0.

**Symptom.** With 1,024 descriptors and 1,500 open files, the device lost its mount, spun for a minute and exited, blaming the disk.

**Cause.** Each draft kept a descriptor. The store then had none. The failures were joined one inside another, and printing them took cubic time.

**Fix.** Drafts stay open only while 16 files or fewer are held. The failures are joined side by side.

**Cost.** An open and a close for each write, while many files are open.

**Test.** `TestMoreOpenFilesThanDescriptorsOutlastAKill`.

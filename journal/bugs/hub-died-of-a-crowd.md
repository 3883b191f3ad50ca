# A hub exited when connections had taken all its descriptors

**Symptom.** While 180,000 devices were being set up on 69 machines, one hub of 16 stopped with "too many open files" on its snapshot. Nothing was lost.

**Cause.** A hub takes devices up to 90% of its limit, but relayed streams and unfinished handshakes can use the rest. It took any error from its store for a failed disk.

**What let it in.** Accepting already waited for descriptors, and commits need none. Only a compaction opens a file, once in 64 MiB.

**Fix and test.** That one error puts the compaction off. `TestRunningOutOfDescriptorsOnlyPutsOffCompacting`.

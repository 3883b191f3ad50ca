# A download limit kept a dead peer online

**Found by** the tester of connections.

**Symptom.** Under `--download-limit 5KB`, a member that had been cut off counted as online for 55 s.

**Cause.** A reader that slept for the limit counted as a sign of life, for as long as there were old bytes to read.

**Fix.** Over QUIC that sleep no longer counts, since packets are counted whether or not they are read. Over TCP it must, so on Linux the kernel's time since the last acknowledgement is taken when it is retransmitting in vain.

**Test.** `TestALimitKeepsNoDeadPeerAliveAndKillsNoLiveOne`.

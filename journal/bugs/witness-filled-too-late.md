# An emptied device said that files were missing

**Symptom.** In outside seed 2003, two devices were emptied together. For about a tenth of a second, one answered that synced files did not exist.

**Cause.** An empty device counts as refilled once it has all that a filled peer has offered. The other emptied device had offered nothing, then refilled from a third and said so. That hello overtook its announcements of what it now held.

**What let it in.** "Filled" was read from the peer's latest hello, and its offers from the start of the flow. The gap was noticed when the rule was written, and judged too narrow to matter.

**Fix and test.** Only a peer that was filled when the flow began counts. If one fills later, the session starts anew ([since replaced by a ping](../catching-up.md#when-a-device-may-answer)). `TestPeerThatRefillsMeanwhileIsNoWitness` fails without that. The run's record was not traced step by step; the test shows the same answer from this cause.

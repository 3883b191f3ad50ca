# History lists two versions in the wrong order (open)

**Found by** the simulator: seed 918010946 on fdffa15.

**Symptom.** A device that had joined again three times listed a restore ahead of the append that had replaced it, by way of one more edit. No bytes are lost.

**Cause.** Not confirmed. It looks like the case in [the last seeds](../last-seeds.md#what-is-left): both versions came with a checkpoint, and the header between them was forgotten. The code that orders history is as in 0.2.0.

**Fix.** None tried, for want of time.

# `sync` failed for an old version that a leaver had deposited

**Found by** [the outside check](../outside-check.md#release-040), in two runs with full disks.

**Symptom.** A device left, having handed over every file. `sync` then failed on the others, for as long as nobody ran `recover`: "has left the circle, and this device lacks 1 change that it deposited". The folder was whole.

**Cause.** The depot still had a version that a later save had replaced. A cache or a full disk fetches no history, and `leave` does not wait for any. `sync` counted that version like one that would change the folder.

**Fix.** `sync` passes over what is replaced here. `status` still counts it, and `recover` still takes it into history.

**Test.** `TestSyncPassesOverALeaversDepositThatIsReplacedHere`.

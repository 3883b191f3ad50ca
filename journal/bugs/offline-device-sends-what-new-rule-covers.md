# An offline device sends what a new rule covers (not fixed)

**Found by** the tester of known limits.

**Symptom.** A adds a rule for `*.key` while B is off. B makes `id.key` out of reach, and sends it in the meeting that brings the rule.

**Cause.** The rules decide when a file is made, and B had none.

**Why it is open.** No fix was built. Two were thought through:

- Put every file that is made out of reach in [the hold](copied-project-sends-secrets.md) until the rules have been compared. All offline work would then have no history, and lose its order and its conflicts
  with the other side's files.
- Take the version back at the meeting. It is in B's chain, which peers need whole, so B would have to send nothing until it had compared the rules, and then purge its own versions.

Either also lets a rule stop a file that was synced by every rule its maker knew, against "no change of rules stops a synced file". `status` on both devices names the file.

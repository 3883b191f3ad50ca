# Copied rules cannot uncover a file

**Found by** the tester of the mount's fixes.

**Symptom.** A file stays ignored though the rules that are copied after it have `!` for it. `status` names it.

**Cause.** Only what the present rules do not match is held.

**Fix.** None yet, and none was tried.

**Test.** The tester's script. There is no test in Go yet.

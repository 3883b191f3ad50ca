# `phrase >/dev/null` left a circle with no owner

**Found by** the tester of the fixes to commands.

**Cause.** [The first fix](unwritten-phrase-exits-0.md) took a write that succeeds for a phrase that has reached its user. Go also opens the null device on a closed output.

**Fix.** `phrase` refuses the null device before it asks for anything. `init` still accepts it, since scripts found circles that way for tests, and `--new-circle` is a way back.

**Test.** `TestACommandWhoseOutputIsLostFails`.

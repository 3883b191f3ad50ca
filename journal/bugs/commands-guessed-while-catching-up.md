# `mv`, `rm -r` and `restore` guessed while catching up

**Symptom.** Found by reading. On a refilling device, `mv f docs` made `f` a conflict copy of the directory that had yet
to arrive. `rm -r` and `restore` of a directory covered only the part that was there. All three exited 0.

**Cause.** `mv` took any failure to find its target for a free name. The other two asked whether the device was in doubt
only if the path itself was missing.

**What let it in.** Writes go ahead during a catch-up, because at worst they become conflicts. These three also read.

**Fix and test.** They fail with `catching-up`, as a listing does. `TestCommandsDoNotGuessWhileCatchingUp` holds it.

# A read of lost content gave EAGAIN, and Python took that for the end

**Found by** the tester of the core, who checked a record of requests. 0.2.0 has it too.

**Symptom.** A device had lost `store/chunks`, and the other was off. `shutil.move` from its mount to another disk reported nothing, made an empty file, and deleted the original on every device.

**Cause.** The mount gave one error, `EAGAIN`, for everything that waits on catching up. From `open` or `stat` that is a failure. From `read` and `write` it means "no bytes just now", and Python's buffered reader ends there.

**Fix.** Those two calls give `EHOSTDOWN` in its place, whatever its source, as they do for any other file that no member in reach has. Names keep `EAGAIN`, which the manual documents. It costs nothing.

**Test.** `TestLostContentFailsAReadAndAWrite`.

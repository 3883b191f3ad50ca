# Waiting saves starved the replica's lock

**Symptom.** Saving at a fixed rate during an import of 20,000 files, the device stopped answering, piled up 5,500
goroutines on the replica's lock, and then stopped for want of file descriptors. Two runs of two.

**Cause.** A write with no `--timeout` gives up once no member is reachable. To find that out, each waiting request
asked for the device's status every 20 ms. Status counted the unsynced versions under the replica's lock, and an import
has thousands. Slower saves meant more waiters, and so more counting: the load fed itself.

**What let it in.** The API was written against a description that called status cheap. It is, on a quiet device,
which is the only kind on which nobody waits.

**Fix.** A wait looks only at the list of connected members, and four times a second.

**Held by.** The `save-import` case of `lockbox-lab bench`, which found it.

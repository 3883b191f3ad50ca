# In a container, another program's read excuses a stale save (not fixed)

**Symptom.** Found by the tester of situations from the field. With the device in its own pid namespace, an editor on the host replaced an
unseen edit after `grep` had read it.

**Cause.** FUSE gives pid 0 for every caller that the device cannot see, so they are all one program.

**Fix.** None yet, and no attempt was built. Letting no read by pid 0 count would be safe, but then every edit that follows another device's
would make a conflict copy. The lock owner in `FLUSH` does tell processes apart, but comes only at a close, is not sent for the files that
are only read, and says nothing of parents. That is the lead to follow. Sharing the host's pid namespace avoids it.

**Test.** The script, which still fails.

# Starting a child process saved half a file

**Symptom.** The mount's full-disk test failed twice, both times beside other tests, and passed some
400 times alone. The disk stayed full for good after a write that had been refused.

**Cause.** A child process inherits its parent's descriptors and closes them as it starts, and the
kernel reports each such close exactly as it reports the writer's own. So when another test ran a
command, the mount made a version of the part written so far, and that version rightly kept the space.
Any program that starts a child while it saves would have sent half a file to the other devices.

This was inferred from a listing of the store, whose packs were no longer held but still in use; the
test below then showed the extra version directly.

**What let it in.** "A version on close" was read as one close for each open. The first guess, a race
in the store's collector, wasted several hundred runs of the test by itself, where it could not fail.

**Fix.** A direct write says which process made it, and only that process's close saves. Files opened
for update go through the page cache, where the kernel does not say, and still save on every close.

**Test.** `TestChildProcessDoesNotEndASave` in `internal/mount`. Tests that need a file to stay unsaved
no longer run beside others.

# A swapped directory leaves copies of its links

**Open.** Found by a model testing the fixes to 0.3.0, which brought it in. After `cp -r x.app t; mv x.app old; mv t x.app; rm -r old`, each symbolic link that another device made has a conflict copy. Nothing is lost.

**Cause,** by reading. The mount's `keepUnless` passes over an unread file whose bytes are still there, but never a link. It probably shows since such copies go beside their unit. That was not bisected.

**Test.** [Its script](../../test/known/testdata/swapped-directory-leaves-copies-of-its-symlinks.py) is expected to fail.

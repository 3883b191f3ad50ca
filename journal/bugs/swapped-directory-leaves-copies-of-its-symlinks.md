# A swapped directory left copies of its links

Found by a model testing the fixes to 0.3.0, which brought it in. After `cp -r x.app t; mv x.app old; mv t x.app; rm -r old`, each symbolic link that another device made had a conflict copy. Nothing was lost.

**Cause.** The mount's `keepUnless` passed over an unread file whose bytes are still there, but never a link. Inside a directory two equal links show as one. Beside a unit they do not.

**Fix.** A link with the same target takes the old one's place.

**Test.** `TestSwappingADirectoryCopiesOnlyTheLinksThatDiffer`.

# `ln` could fail with "No such file" while another device saves the file

What follows is as of 0.2.1, up to the fix.

**Found by** the tester of known limits. Its script showed it, in about 5 calls of 1,000 on a busy machine.

**Cause.** The mount never gives that answer: it gave none in 10,000 calls. The kernel does, for an inode whose count of links it has at zero. It lowers that count by itself after each `unlink`, so a lookup that
is answered in between makes it count one removal twice. Changes from elsewhere bring such lookups. A link that crosses new bytes is also answered with a count that is one too low.

**A wrong guess.** The helper takes a replaced inode to zero links, to send `DELETE_SELF`. With that turned off, 23 calls failed in place of 30.

**Tried.** Mending the crossed link's count, and giving lookups one link more, uncached, for a second after a file has lost a name. Then 3 and 4 calls of 4,500 failed. That was dropped: it does not close the gap,
and a count that is too high can keep `DELETE_SELF` from a watcher. The rest may be calls that wait while their inode is retired, which fail on a local disk too when a file is renamed over.

**Fix.** [Local links](../local-links.md) has the steps. The last gap was a `stat`, or the kernel's own check of permissions, which gave the kernel the true count. It now keeps its higher one.
A call that stalls for over a second can still fail.

**Test.** `TestAStatDoesNotFailALinkThatCrossesAnEdit`.

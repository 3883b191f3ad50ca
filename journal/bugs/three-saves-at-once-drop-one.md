# Three saves at once can drop one

**Open.** Found by a model that followed the lead about saves by unlinking. Within some milliseconds, one device saves a file by renaming it to `f~` and writing anew, a second by deleting it and writing anew, and a third overwrites it.
One of the three saves is then only in history.

It showed in 5 of about 11,000 such rounds, on a loaded machine. In the three that were read, the lost save was the overwrite, and history has the second device's deletion of it, with no conflict copy.

**Cause.** Not traced. It did not show in 12,000 further rounds with the deletions and copies logged, nor in 1,200 rounds whose steps were spread at random over times at which the devices were paused. So it probably needs a change to arrive during a call.
Saves by deleting beside saves by renaming over, and by `f~` on two devices, lost nothing, but no more did 0.3.0 in the same runs.

**Test.** None: it is too rare for a script that is expected to fail.

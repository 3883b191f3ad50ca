# Leave never ends beside a database on a slow link

**Open.** Found by a model testing 0.3.0 and its fixes. `leave` may not end while a program rewrites a file faster than the link carries it: close the program first.

**Harm.** `leave` has not ended after 120 s. Nothing is lost.

**Cause.** shell/device/leave.go refuses writes only after one sync has passed, and that sync does not pass while a file is saved faster than it is sent. A trial build that tightens before the first sync left in 16 s (one run). Not landed: a leave that cannot succeed would then fail programs, which writers.go rules out.

**How often.** 3 of 4; 0.3.0 1 of 1; control passes 1 of 1.

**Test.** [Its script](../../test/known/testdata/leave-never-ends-beside-a-database-on-a-slow-link.py) is expected to fail.

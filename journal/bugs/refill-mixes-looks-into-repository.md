# A refill gives a repository the wrong index

**Found** by a model, in schedules 13001770, 13003141 and 13006935 of `TestUnitsWithADepot`. One device moved a repository while another deleted it. It came back with the index of a later commit, or with a conflict copy of its index.

**Cause.** A refill leaves alone a file that has a head, though that may be a look at a state from after the move. And it put back a look that had lost as a real version.

**Fix.** Such a look is deleted first, and one that had lost stays in history.

**Test.** `TestARefillKeepsNoLookAtALaterState`, `TestARefillBringsBackNoLookThatHadLost` and `TestARefillBringsBackNoLookThatAChoreHasDropped`.

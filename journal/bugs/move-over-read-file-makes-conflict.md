# A move over a file that was read makes a conflict copy (open, on purpose)

**Found by** the tester who checked a record of requests.

**Symptom.** A shell read `report` and wrote an unrelated `other`. Another device edited `report`. The shell read that version, and moved `other` over it. The version that it had read stayed as a conflict copy. No bytes were lost.

**Cause.** It is the cost of [catching a stale save after a second read](second-read-hides-stale-save.md). The mount sees the same steps whether `other` is unrelated or an edited copy of the old version, and keeps the edit when in doubt.

**Changed.** The manual no longer says without exception that `cat f; mv new f` replaces what `cat` showed.

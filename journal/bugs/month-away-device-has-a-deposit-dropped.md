# A device that was away for a month had a deposit dropped

**Found by** a model testing the depot after 0.3.0.

**How it showed.** A tablet's saves followed an evicted laptop's. A desktop that came on after 31 days refused them before anyone could run `recover`.

**Cause.** `orphaned` took any stalled parcel of that age for one whose past nobody has. An old parcel that the hub had only just missed was given up as quickly.

**Fix.** A parcel is not refused while its past may be with a third member, a silent keeper, or in a parcel that is left, unread or damaged. A damaged one must also have been seen so for a day in this run. Invariant: age alone refuses nothing. A truly hopeless parcel may now stay for good.

**Test.** `TestAParcelThatFollowsLeftWorkStays`, `TestAnOldParcelThatHasJustBeenMissedStays`.

# `hubs remove` let a deposit's last copy go

**Found by** a model testing 0.3.0's depot.

**How it showed.** The removal succeeded in 1.5 s while 40 MB were still crossing a slow link to the other keepers.

**Cause.** `LastCopies` asked whether another keeper had ever taken the book, and not as of which change.

**Fix.** It compares the change. A busy hub always has something on its way, so it takes the changes as of the question, offers them, and waits up to 1.5 s. Invariant: all that a hub held when it was asked is at another keeper before it is removed, and at each that can take it, since two may be removed together.

**Again, during the removal.** A deposit that ended between that answer and the new list was still only at that hub. With the admin 200 ms from another hub, and a deposit every 100 ms, three of 19 were lost. The admin now first has the hub refuse deposits as a full one does, so devices go to the other keepers. That ends if the removal is refused, or after ten minutes. A hub of 0.3.1 cannot be told.
To let a removed hub go on passing its parcels was not an option, since its key may be a thief's.

**Tests.** `TestAHubThatIsBehindWithPassingOnIsNotRemoved`, `TestAHubTakesNoDepositWhileItIsBeingRemoved`, `TestAHubWhoseRemovalIsRefusedTakesDepositsAgain`.

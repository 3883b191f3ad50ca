# `hubs remove` let a deposit's last copy go

**Found by** a model testing 0.3.0's depot.

**How it showed.** The removal succeeded in 1.5 s while 40 MB were still crossing a slow link to the other keepers.

**Cause.** `LastCopies` asked whether another keeper had ever taken the book, and not as of which change.

**Fix.** It compares the change. A busy hub always has something on its way, so it takes the changes as of the question, offers them, and waits up to 1.5 s. Invariant: all that a hub held when it was asked is at another keeper before it is removed, and at each that can take it, since two may be removed together. A deposit that ends between that answer and the new list is not covered.

**Test.** `TestAHubThatIsBehindWithPassingOnIsNotRemoved`.

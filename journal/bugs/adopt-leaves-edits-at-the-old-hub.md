# `adopt` left edits at the old hub

**Found by** a model testing 0.3.0's depot.

**How it showed.** A metered desktop adopted a new hub, and neither fetched a lost laptop's edit nor warned.

**Cause.** `emptyDepot` went by two counts of `status`, which leave out an edit that waits for its content.

**Fix.** `DrainDepot` reads the depot's own listing, and has files with one copy fetched on a metered link too. Invariant: `adopt` warns unless every header in the listing is here, and every current content is here or on two members.

**Test.** `TestAMeteredDeviceDrainsTheDepotOfEdits`.

# A depot's partial listing passed for having the rules

**Found by** a model testing the depot in 0.3.0.

**Symptom.** A keeper with a full disk lacked a deposited `.lockboxignore`, and said that its listing was partial. The device sent a new `.env` all the same.

**Cause.** `reviewMeetings` took any finished collection for a meeting with the members.

**Fix.** New files wait while the depot has yet to hear from a keeper in reach.

**Left.** Keepers that are out of reach are not waited for, since they may never return, and the files would keep one copy.

**Cost.** They are not deposited meanwhile, though a member in reach still gets them.

**Test.** `TestNewFileWaitsWhileAListingIsPartial`.

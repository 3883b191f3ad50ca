# A save was called deposited for a member that could no longer collect it

**Found by** the simulator, with seeds 7320004860 and 7330022023 on 57915749.

**How it showed.** The only other member was removed, and joined again with its key. The author at once called its earlier saves deposited.

**Cause.** The depot erases a removed device's slips. The author's copy of the listing still had them, and a slip there names only the key.

**Fix.** A slip counts for nothing if its device has been removed since the parcel was sealed.

**Test.** The scene `slip-outlives-its-tenure`. One of its 60 takes fails without the fix.

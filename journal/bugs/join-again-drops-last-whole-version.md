# The last whole version did not come into a new tenure

**Found by** the tester of circles.

**Symptom.** A tablet had a file whole, and had heard of a synced edit whose content never came. It joined again through a member that had neither, and nothing came back.

**Cause.** The look for the last whole version came after a test that skipped files whose current content had never been here.

**Fix.** It is made for every file that is not whole. A new circle had the same fault, and made the absent edit current: `Carriers` now puts the last whole version in its place.

**Test.** `TestLastWholeVersionComesIntoANewTenure`.

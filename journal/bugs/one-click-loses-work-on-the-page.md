# One click on the user's page lost work

**Found by** a model testing 0.4.0 in Chromium.

**Symptom.** A click on Overview during an upload ended it, and the page then said "Safe to close the lid". One click on "Drop them for good" destroyed a lost device's deposited work. A deposited file was marked "only here", beside "Only here 0".

**Cause.** An upload is a plain form, so any other navigation cancels it. The drop had no confirmation. A listing counts members' copies, and not the depot's.

**Fix.** The browser asks before a page is left during an upload. The drop needs a ticked box, which the server checks. While any file is deposited, the mark is "one copy", which is true either way. "Join again" is no longer offered under `lockbox ui`, which refuses it.

**Test.** `TestLeavingThePageDuringAnUploadAsksFirst`, `TestUIRecoversAndDropsWhatLostDevicesLeft`.

# An invite code and a core dump could expose the folder

**Symptom.** Found by reading. `join` took its code only as an argument, which any user of the machine can see and
use first. Nothing stopped a core dump, with keys and plaintext in it.

**Cause.** Neither passes through the store, where the checks for plaintext look.

**What let it in.** The code's single use was taken to make it harmless, though `join` can wait at a passphrase
prompt before it is spent.

**Fix and test.** `join` asks for the code if given none, and the manual, the page and `invite` all show that form.
The program sets its core limit to zero and empties Linux's dump filter. `TestInviteCodeNeedNotBeOnTheCommandLine`
and `TestCrashLeavesNoMemoryOnDisk` hold it.

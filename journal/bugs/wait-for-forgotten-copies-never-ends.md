# A wait for deposits never ended once a device had forgotten what the others have

**Found by** `TestAPausedDeviceIsAsleepToTheOthers`, once in a hundred runs on a busy machine. A copy of it on nine shared cores failed 5 times in about 250, and with the fix in none of 288.

**Symptom.** `sync --wait deposited` made no progress, with the depot ready and nearly empty. `status` counted one synced file as only on this device, and advised that same command.

**Cause.** The members' reports are only in the index. A device that starts without one does not count their copies, and does not deposit the synced files either, since that could be the whole folder.
So those files were neither safe nor due until a member had reported again, and no wait changed that. The same held once the record said that the saved reports were not to be believed.
The test met it when the kill came after the root record had been written and before the first index. A greeting had come to save the index in 2 s rather than 0.25 s, which widened that window.

**Wrong guesses.** A lost wake-up in `clock.Crowd`, saves held back behind a late parcel, and the listing's classes. A wait with a timeout looks again eight times by itself, and the later saves had all been deposited.

**Fix.** A wait for `deposited` makes such files due, as it does the rest of a large edit. Saving the index sooner would only have narrowed one way into that state.

**Cost.** After a rebuild of the index, with every other device off, `sync --wait deposited` sends all that it cannot prove to be elsewhere, as far as the depot has room. Nothing more is sent unasked.

**Test.** `TestAWaitDepositsWhatAMemberIsNoLongerKnownToHave` and `TestAWaitEndsIfWhatIsForgottenDoesNotFit`. They replace the script that showed this after a rebuilt index, which now passes.

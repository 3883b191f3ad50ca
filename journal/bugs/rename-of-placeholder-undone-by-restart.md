# A restart took back the saved rename of a placeholder

**Found by** a sweep of the simulator, with seed 91736177 on 8c4f2312.

**Symptom.** A device renamed a file whose content it lacked, and the rename was called saved. After a kill or a power cut the file had its old name, until its content came.

**Cause.** A device shows its own move of a placeholder at once, if the file is listed. A replay asked that as it read the move, and lists placeholders that
waited for another change only at the end of the segment.

**Fix.** At the end of each segment, the replay asks again for the device's own moves and touches that still wait: `showOwnTweaks`.

**Test.** `TestSavedRenameOfAPlaceholderThatWasListedLateShowsAfterAKill`.

**Wrong guess.** That c4460384 caused it. That is about edits which stand for moves, and this is a plain move. The rule at fault is in 0.2.0 too.

**Cost.** Not timed. A replay looks once more at each such move.

**After a group.** Seed 7310036784 on 959ed9aa showed the same where the placeholder followed two saves of one file that could only pass together. A replay left such groups to its very end.
It now passes them before it asks, if such a move waits: `TestSavedRenameOfAPlaceholderThatFollowsAGroupShowsAfterAKill`.

**After late content.** Seed 8200097903 showed it with a `chmod`. The placeholder followed a file whose content had come since the index was saved, which a start finds only after the replay.
It now asks once more then: `TestRenameOfAPlaceholderThatFollowsLateContentShowsAfterAKill`.

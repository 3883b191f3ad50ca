# An edit after an upgrade missed a rename from before it

**Found by** the tester of known limits.

**Symptom.** Apart, A renamed `old` to `new` under 0.1.0, and B was upgraded and edited `old`. Once A was upgraded and they had met, `new` had the old bytes and `old` the edit.

**Cause.** Format 1 has no file ids, so the carrier of the rename was another file than the one that B had edited. See [the migration](../migration.md).

**Fix.** A's history names the version that it renamed. When that arrives and its file has been edited here, a chore moves the edited file to the new name, in place of the carrier. It is an ordinary
move, so 0.2.0 shows the same folder, and an undo of the device that signed the carrier takes it back.

**Test.** `TestEditAfterAnUpgradeFollowsARenameFromBefore`.

**Wrong guess.** That only equal bytes could tell a rename from a copy and a deletion. Format 1 says which version a rename replaced.

**Left.** Both files stay, as they would have in format 1, if the renamed one has been changed too, if either name has a conflict, or if A's history no longer has the old name.

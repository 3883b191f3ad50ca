# An undo across an upgrade revived an old version

**Found by** the tester of the operator's tools.

**Symptom.** Under 0.1.0, A edited `f` alone. All upgraded, and B edited `f` again. An undo of A from before its edit brought back the version before that, as a conflict copy.

**Cause.** A carrier's file id comes from its version, so B's carrier of the old version was another file than A's of the new. Undo saw a file that A's cut had removed, and that nobody had touched since.

**Fix.** A's upgrade also carries the old version as history of the new file. Undo follows that link, and leaves the old one alone if another device has since edited the new.

**Test.** `TestUndoAcrossAnUpgrade`.

**Left.** The link is only A's claim. So it counts only if the new file has the same name and is A's own, which gives a thief no more than an overwrite would. If A both
renamed and edited the file under 0.1.0, the old version still comes back under its old name.

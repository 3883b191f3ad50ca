# vim sent an ignored file that had got a synced namesake

Found by a model using real programs. 0.3.0 does it too. vim had the ignored `.env` open while another device moved a synced file to that name. Its save took the name on every device.

**Cause.** vim moves the old file aside first. A file that is made where a synced one has just been is that one's next version, whoever makes it.

**Fix.** If all that a process has read under a name is an ignored file, whose bytes were never synced there, the file that it makes there is ignored.

**Left.** A program that has since read the namesake, and one that moves a synced temporary file over it, still send what they save.

**Test.** `TestAnEditorThatMovesANamesakeAsideSendsNothing`.

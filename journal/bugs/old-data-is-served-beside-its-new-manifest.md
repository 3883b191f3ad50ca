# Old data was served beside its new manifest

**Found by** a model testing 0.3.0 and its fixes, with recorded load under delay and loss (seed 601). A paused device showed it again in 2 of about 30 recorded runs.

**Symptom.** A program rewrote a large file and then a small one. A third device had fetched only the small one when it went out of reach. It served that beside the old bytes of the large one, with no error.

**Cause.** Saves that are on two other members take effect without their content, and small ones are fetched first. `Earlier` then gave the large one's last whole version. It knew of companions by name, and of repositories, but not of one program's order.

**Fix.** Nothing stands in for a save if a later one by the same program is whole here. The header's `Op` says which program that was. The device reads back along the author's chains only when it is about to serve a stand-in, and remembers the answer while nothing arrives.

**Wrong guess.** At first any later save counted. An older case then failed, in which an editor makes a backup between two saves and all its files must stay readable offline. Backups, which already count as no companion, and renames are now left out.

**Weighed, and not built.** Serving the old manifest too would keep both readable. But programs may have read the new one already, and a file must never step back.

**Cost.** Offline, such a file fails to read where it gave its earlier version. `history` and `export` still have that.

**Test.** `TestNothingStandsInBesideALaterSaveOfTheSameProgram`.

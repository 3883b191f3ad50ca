# A rename over a linked name left it empty

**Symptom.** Found by the tester who checked a record of clients' requests. `mv new f`, where `f` had a second name, showed no `f`
on other devices until `new` arrived, and for good if its writer was lost.

**Cause.** Taking the name from the old file was drafted first, and needs no content.

**Fix.** It is drafted last (`Plan.putLast`). The drafts of a change take effect in order, so it waits for the new bytes. Having
it need the new file's edit was the first idea, but leaves a moment with no file.

**Test.** `TestLinkedNameIsNeverEmptyAmidARenameOverIt`.

**Left.** By reading, if the writer itself gives up `new` as lost, the unlink goes ahead. The old bytes are then under the other
name.

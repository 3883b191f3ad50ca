# Restoring a directory left out a name that was deleted just after a link

**Found by** the tester of clients. 0.2.0 has it too.

**Symptom.** After `git clone d/r d/s; rm -rf d/r d; restore d`, which exited 0, `d/r` had no objects.

**Cause.** Git and mail programs rename by a link and an unlink, so any such pair within a second was taken for a rename.

**Fix.** If the file or the name's directory is deleted within a minute after, `renamedByLink` takes the pair for a rename only if the file had just been saved, and the device
wrote nothing between the link and the unlink. So git's temporary names still stay out.

**Test.** `TestRestoreGivesBackANameThatWentJustAfterALink`.

**Cost.** A real rename by link that was slow, or ran beside other writes, gets its old name back too if the directory is deleted within a minute.

**Left.** `echo x > d/a; ln d/a d/b; rm d/a d/b` with no pause writes what a rename and a deletion do. `restore d` leaves out `d/a`, and `restore d/a` gives it back.

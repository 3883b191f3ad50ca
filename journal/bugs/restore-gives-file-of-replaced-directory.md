# A restore gave the file of a directory that had been replaced

**Found by** the tester of clients. 0.2.0 has it too.

**Symptom.** `mv site old; mkdir site; echo bad > site/index; rm -r site; mv old site; rm site/index`, and then `restore site/index` gave `bad`.

**Cause.** All directories that have had a path count as one in history. So two files that never shared a directory passed for the sides of a conflict,
[being deleted within a minute](restore-after-undo-gives-undone-bytes.md).

**Fix.** A file does not go together with a later one if its own directory was deleted in between. `rm -r` deletes merged directories after all their files.

**Test.** `TestRestoreGivesNoFileOfAReplacedDirectory`.

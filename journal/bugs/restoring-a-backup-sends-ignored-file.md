# Restoring a backup sends ignored file

**Open.** Found by a model testing 0.3.0 and its fixes. Restoring a backup of the files with `put` sends an ignored file whose rule has since been removed.

**Harm.** An ignored secret goes to every member, with no word, after another device has dropped its rule.

**Cause (by reading).** `get` writes ignored files with no mark, and the checkout's notes do not record that they were ignored, so `put` goes by today's rules alone.

**How often.** Every run. Plain use.

**Test.** [Its script](../../test/known/testdata/restoring-a-backup-sends-ignored-file.py) is expected to fail.

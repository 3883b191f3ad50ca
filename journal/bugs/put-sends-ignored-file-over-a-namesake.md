# `put` sent an ignored file once a synced one had its name

**Found** by a model testing the real programs.

**Symptom.** One device renamed `env.example` to `.env`. Another edited its local copy of an ignored `.env`, and put it. The secret took the name everywhere.

**Cause.** A save at a synced name is synced, and the note on the copy did not say that it was of an ignored file.

**Fix.** It [now does](restoring-a-backup-sends-ignored-file.md). The copy is saved beside the synced file, under a name that any rules cover and that is the same at each `put`. Equal bytes in history are not enough to show that the file was sent, since `.env` often starts as a copy of the example.

**Test.** `TestPutKeepsACopyOfAnIgnoredFileFromItsNamesake`.

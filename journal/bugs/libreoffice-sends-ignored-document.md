# LibreOffice's first save of an ignored document sent it

**Found by** a model testing the clients. Release 0.3.0 has it too.

**Symptom.** With the rule `private.*`, other devices had all of a new `private.odt` in their history, as `lu12345.tmp`.

**Cause.** For a new name LibreOffice writes a temporary file, copies it, and deletes it. Only a rename kept a temporary file's versions from being sent.

**Fix.** When a program saves an ignored file, those of its last new files that still wait become suspect. A suspect file that is deleted before it has left never does. Recalling every file that is deleted within its wait would be simpler, but would keep ordinary files out of history.

**Left.** A copy that outlasts the wait, which is 0.7 s from the close, still sends it.

**Test.** `TestATemporaryFileThatIsCopiedToAnIgnoredNameIsNotSent`.

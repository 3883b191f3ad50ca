# With the server down, reinstating someone left a freed name suspended

**Symptom.** Found by a model that tested the fixes to 0.3.0. Smith was renamed to Jones and deactivated, which [suspends both names](leaver-enrolled-under-freed-name-unlocks.md). `admin reinstate jones` succeeded, and `smith` stayed suspended until the server ran again.

**Cause.** Only the server's files tied a freed name to its former bearer.

**Fix.** When the server suspends such a name, it enters it in the register under the person's key masked with a hash of the name. The command undoes the mask. The name stays nobody's alias, so neither sign-on nor `offboard` takes a newcomer for that person, as they would under the plain key. A name that the register gives to someone else is left alone.

**Cost.** One more notice when a renamed person is deactivated. The format is unchanged.

**Test.** `TestReinstatingWithTheServerDownCoversAFreedName`, `TestReinstatingCoversAFreedNameUntilItIsSomeoneElses`.

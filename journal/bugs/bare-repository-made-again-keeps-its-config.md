# A bare repository that is made again keeps its `config` to itself

Found by a model testing the fixes to the mount. Release 0.3.0 does it too.

**Symptom.** On a device that has also made an ordinary clone, a bare one is deleted and made again within ten seconds. Its `config` stays ignored. `status` names it.

**Cause.** `config.lock` is scratch, so its rename leaves a private vacancy. The second clone makes that name before the directory has its markers. It is then an ordinary ignored file, and stays so when it becomes `config`.

**Fix.** A unit's scratch leaves no vacancy. It is on the private side for its name alone, so nothing needs remembering.

**Test.** `TestABareRepositoryThatIsMadeAgainSyncsItsConfig`.

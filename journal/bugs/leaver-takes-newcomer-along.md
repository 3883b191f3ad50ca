# A leaver took along the newcomer who had her old address

**Symptom.** Found by a model testing the connectors of 0.3.0. Jane was renamed before she had ever enrolled. John got her old address, and signed on before the directory sent him. When she left, he was offboarded.

**Cause.** A person kept every former name, so any later enrolment under it was taken for hers.

**Fix.** An active person keeps a former name only while it has devices. Each change of her record frees the others, which also mends records of 0.3.0 in which nobody has taken the name yet. [The decision](../whose-a-name-is.md).

**Test.** `TestALeaverDoesNotTakeAlongWhoeverHasHerUnusedName`, `TestAFormerNameIsKeptUntilTheHubsSayThatItIsUnused`.

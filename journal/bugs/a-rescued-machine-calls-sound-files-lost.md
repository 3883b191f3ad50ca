# A rescued machine called sound files lost or incomplete

**Found by** a model testing 0.4.0, with three scripts.

| Symptom | Cause | Fix | Test, in `internal/replica` |
|---|---|---|---|
| `verify` named a whole file. | A save that the circle had waived long ago was put in question again. | A waived save is not. | `TestARescuedMachineTellsOfNoLossThatTheCircleHadSettled` |
| A deposited edit was called lost. | The depot was asked for its difference only before a member had supplied the base. | It is asked again once the members have denied it. | `TestARescuedMachineAsksTheDepotAgainOnceItHasTheBase` |
| A whole side was named `.git (incomplete)`. | The conflict was settled while that side's content was still due from the depot. | A unit's chores wait for that. | `TestASideThatASecondRescueBringsIsWhole` |

**Cost.** A loss is told a few seconds later, and not while a keeper is silent.

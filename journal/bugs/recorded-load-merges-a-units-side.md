# Recorded load merged a unit's side file by file

**Open.** Found by a model's recorded load through a depot, in one of twenty runs at 1cbc6f93 (seed 981008). It is not traced, and has no script.

**Symptom.** In a round with all devices on and a thief, a conflict copy of a marked unit had the files of two states, with conflict copies inside it. No device had had that state. Whether the latest fixes to units brought it is not known.

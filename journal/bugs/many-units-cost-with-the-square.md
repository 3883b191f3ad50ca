# Many units, or many lots in one, cost with the square of their number

**Found by** a model testing 0.4.0.

**Symptom.** 3,000 bundles cost each device 40 s of CPU, and 1,500 conflicts among them three minutes. A repository of 24,000 files that had changed again before it was sent took over half a minute to collect.

**Cause.** Each new unit had all units arranged and reviewed. Each batch that arrived in a gap had all its lots sorted, and all bare headers read.

**Fix.** [Only the units near a change](../arranging-units.md) are arranged and reviewed, and a gap's survey goes on from where it stopped.

**Cost.** With over 128 units or lots waiting, a chore can come up to 2 s later.

**Tests.** `TestAChangeGoesThroughOnlyTheUnitsNearIt`, `TestAGapIsSurveyedOnce` and `TestUnitsAreArrangedAsIfAllWere`.

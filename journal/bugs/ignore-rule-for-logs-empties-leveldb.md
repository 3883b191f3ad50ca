# The rule `*.log` emptied a LevelDB store

**Found by** a model testing the mount and the folder's rules in 0.3.0.

**Symptom.** The store was sent without `000003.log`. The other device opened it, which moved the manifest on, and the first then deleted its log as obsolete. An ignored file has no history.

**Cause.** Rules spared only `.git`, `.hg` and `.svn`. A rule that came or went later also left half of any store on each side.

**Fix.** What a store's program needs is on the side of the store's markers (`ignore.Rules.Spares` and `Strands`). A file that a copy brings ahead of the markers is sent when they come (`ignored.strays`), unless [it was there long before](new-store-sends-files-ignored-earlier.md).

Two simpler rules were turned down unbuilt. Sparing all of every unit would send the `.env` of a project that is marked with `.lockboxunit`, or is named `shop.app`. Sparing LevelDB's names everywhere would send `202701.log`.

**Left.** Files that 0.3.0 has kept back stay ignored, since no upgrade may send one unasked. `status` names them, and `unignore` sends them.

**Cost.** A rule no longer keeps back a part of a store or bundle, nor the new commits of a repository that has synced. A covered name that a store could have costs a few lookups.

**Test.** `TestRulesTakeNoPartOfAStore`, `TestStoreStaysOnItsSideWhenRulesChange`, `TestRulesStillCoverWhatNoStoreNeeds`.

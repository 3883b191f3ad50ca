# A name stepped back behind the other side of its conflict

**Found by** the outside check (seed 8310), and shown by models testing 0.4.0.

**Symptom.** A device read v0, then a later save, and then v0 again, once a concurrent save that it could not fetch had taken the name. The later save could be its own.

**Cause.** The last whole version stood in unless a version between it and the absent one had been served. The other side of a conflict is not between them.

**Fix.** It does not stand in either if a side that has replaced it is here, or may have been served. The read fails, and that side is beside it as a conflict copy.

**Cost.** The read also fails where that side never had the name here. Nothing records whether it did.

**Test.** `TestNothingStandsInThatAnotherSideHasReplacedHere`.

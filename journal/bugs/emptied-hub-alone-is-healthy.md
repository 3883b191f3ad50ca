# Emptied hub alone is healthy

**Open.** Found by a model testing 0.3.0 and its fixes. An emptied hub that reaches no other hub answers `/healthz` with 200, so check that `admin hubs` shows it with peers before emptying the next.

**Harm.** the next hub takes the second piece, and sleeping devices stay locked until `admin restore-shares`.

**Cause.** with no peer it knows of no circle, so it counts no piece as owed. It cannot tell itself from the first hub of a new organisation. The reference does say "from the hubs in reach".

**How often.** 200 without pieces in 3 of 3 runs (peers stopped twice, cut once). The lockout was run once, and its control passes.

**Test.** [Its script](../../test/known/testdata/emptied-hub-alone-is-healthy.py) is expected to fail.

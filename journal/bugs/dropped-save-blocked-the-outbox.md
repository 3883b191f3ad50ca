# A dropped save held up all that was queued behind it

**Symptom.** In one schedule of 20,000 with many autosaves, `sync` never returned. Its peer had the answer queued.

**Cause.** A larger save goes to the quickest peer first, and to the others when that one acknowledges or should have.
The clock jumped a month while an acknowledgement was out, so "should have" was far off. The acknowledgement came,
but thinning dropped the version and cleared its holders before the queue was looked at again.

**What let it in.** The queue asked the version who held it, and thinning wipes that.

**Fix and test.** A dropped version is due at once, and is skipped. Only the simulator holds it.

# A request for a second admin forgot the time of loss

**Found by** models testing 0.4.0, with the command and in a browser.

**Symptom.** A helpdesk's `evict --since` passed its limit. If the laptop itself was held, the approval evicted only that. If its keys were, one of them admitted another meanwhile, which stayed. Both read as done.

**Cause.** A request had only ids.

**Fix.** It has the lost device and the time too. The approver is shown the suspects as they are then, and they are worked out once more after the rows have gone. Such a request is not moot while one is left.

**Cost.** Keys that are in no row count against the approver's limit.

**Tests.** `TestAnApprovalTakesWhatTheThiefHasAdmittedSinceTheRequest`, `TestARequestIsNotMootWhileTheThiefHasAKey` and `TestARequestFromTheConsoleHasItsTimeOfLoss`.

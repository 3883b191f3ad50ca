# The console misreported requests and evictions

**Found by** a model testing the console of 0.3.0. The tests are in `console_requests_test.go`, and run in Chromium.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| No requests at all, once their author was revoked | One test decided both what is listed and what may be carried out | They stay. An unanswered one is `void`, and is on Fleet and the person's page. `admin revoke` counts those. | `TestARevokedHelpdesksRequestsStayInSight` |
| No row for a request or an answer in the audit | They were only evidence | `asked` and `answer` rows, which `check-audit` proves | the same |
| "left out" and a long id, for someone who had been removed and had come back | The page showed what approving would do now as what had happened | Each row has a state, read from the logs and the register | `TestARequestSaysWhichDeviceItMeansAndWhatBecameOfIt`, `TestARequestOfManyRowsIsCarriedOutWhole` |
| Only a name for one of two laptops, and "waiting" when it had long been evicted | The listing read no log | It has the label, and the state `moot`. The review has all that the Evict page has. | the first of those |
| "evicted" for an eviction on one hub | Any record counted | It says "signed, not yet accepted" | `TestTheConsoleCallsNoEvictionMoreOrLessThanItIs` |
| "pending" for an accepted one, with hubs down | Only its signer remembered the acceptance | A process remembers what it has seen, and otherwise says that it is not known | the same |
| A green No under an earlier time, after Back | The browser restored what had been typed | Fields that hold a question are not restored | `TestGoingBackShowsTheQuestionThatWasAnswered` |
| Every form for an auditor, and then "malformed membership record" | The role was checked after a trial signature | It is checked first, and no form is drawn | `TestAnAuditorIsOfferedNoForm` |
| "may have been revoked" for an expired key | Every refusal was taken for that | It gives the reason | `TestTheConsoleOfAnExpiredKeyWorksOnceThatIsRenewed` |
| "revoked", in a console that ran from the root's home through a rotation | That is all that hubs know of the old key | It asks for a restart | `TestAConsoleThatRunsThroughARotationAsksForARestart` |

**Cost.** Audits are of format 6, which 0.3.0 cannot check. A listing of requests looks up a user for each, and Fleet and a person's page now list them too.

**Not chosen.** A file in the ledger for each acceptance that is seen: a listing would write thousands.

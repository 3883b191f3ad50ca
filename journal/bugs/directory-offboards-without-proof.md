# The directory offboarded people on stale word

**Found by** a model testing 0.4.0, with a mock directory. An offboarding cannot be undone.

| Symptom | Cause | Fix |
|---|---|---|
| A server that started again suspended someone whom an admin had reinstated. | An unconfirmed suspension was signed until it held, and an admin's end made it not hold. | A ruling names its turn, and begins no other once an admin has ended that. A change that was saved before the hubs were heard gets its turn when they are. |
| A circle that was enrolled after the leaver's offboarding was evicted. | The offboarding counted only if a look saw it before the next enrolment. | The record has the number of the offboarding that ends it. A name whose enrolments are all later than its suspension is spared too, which covers lost files and leavers who never enrolled. |
| The grace ran out while every correction got 503. | Absent hubs did not stop the stopwatch. | They do, if they are over half or could hide a circle. |
| Someone who had been reinstated was offboarded after the hubs lost their disks. | Emptied hubs call themselves steady. | A hub that is younger than the suspension counts only once every admin has refilled it. |
| A restored server suspended the next holder of a provisional name, and not the leaver. | A rename from an unused name was not published, and a start published the backup's names over later ones. | Every rename is published. Each name has the date of the register's word that it outdates, and later word corrects the record. |
| `reinstate --since` let back an earlier leaver who had been renamed. | Each name had its own date. | A person's earliest counts. |
| `enrol --from` enrolled a leaver under her later name. | Only the row's name was looked up. | It asks as sign-on does, and warns of a suspension. |

**Options that lost.** Sign-on's own wait for refills would stop every offboarding for a loss of long ago, though only a loss after the suspension can take its end. A record's `modified` cannot say whether the register is later: it has whole seconds, and a change that is saved without the hubs moves it.

**Costs.** A rename before enrolment adds two notices. After a loss of half the hubs' disks, one absent admin holds up earlier leavers' offboarding. Someone who is enrolled only while inactive, and never starts, must be offboarded by hand.

**Tests.** `internal/fleet/directory/proof_test.go`.

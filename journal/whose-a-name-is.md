# Whose a name is

**Problem.** Devices go by names, and a directory by people. Four scripts showed the two coming apart: a newcomer offboarded with a leaver, a returner offboarded while active, and two deactivations that locked nothing.

## A second record with the same externalId

| Option | Result |
|---|---|
| Treat the `POST` as an update of the deactivated record | Built, and it passed the script. `TestSomeoneWhoIsRenamedKeepsTheirOldName` then failed, and rightly: a directory that soft-deletes someone, creates them again and purges the old id a month later would have deleted the live person. |
| Refuse every second record | Safe for active ones. For a deactivated one it leaves the returner to be offboarded, against the manual. |
| A new record takes the names that have devices | Chosen for deactivated records. The old id stays harmless: deleting it does nothing, and activating it is refused. |

An active twin is refused, not merged. Some directories default to a nickname as the id, and merging two such people would let either's leaving evict the other.

## A former name that was never enrolled

| Option | Result |
|---|---|
| Compare the enrolment's date with the rename's | A guess from two clocks. |
| Refuse to enrol under it until the directory has sent its new bearer | Exact, but a newcomer waits for the directory's cycle, and every admin's home would need to know which name is current. |
| Free it at the rename, if the hubs say that it has no devices | Chosen. If they cannot say, it is kept until the next change. |

A name is freed only while its person is active, so a rename that comes with a deactivation suspends both names.

At first a freed name left the record. A tester then [enrolled the leaver herself under it](bugs/leaver-enrolled-under-freed-name-unlocks.md), and nothing locked her out. Nothing tells her from a newcomer whom the directory has yet to send, so such a name now gets what can be undone, a suspension, and not what cannot.

**Left.** A newcomer who had already enrolled under such a name on 0.3.0 is still taken for the earlier bearer, and his `POST` gets a 409 that names her.

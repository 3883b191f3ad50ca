# Parcels that stayed, and fills that needed a meeting

## Four schedules

[Four schedules](answers-by-note.md#fresh-schedules) failed, each for a cause of its own.

| Seed | Cause | Now |
|---|---|---|
| 9200021394 | A device read the label of its own parcel before the keeper had heard that it had left and returned. Its slip was then erased, but it went on counting the work as left. The first guess, that the keeper wrongly ignored its discard, was wrong: a device with no slip has no say. | Work is left only for a device that has a slip. |
| 9200016805 | The depositor's join was void, so its parcel was passed over, and marked as taken. It joined again with its key. The parcel was then neither left nor wanted. | A parcel that may not be admitted is not marked. |
| 165 of `lossy-shifts` | A parcel had only content. The one with its headers was refused as an orphan, and no rule covered the first. | It is refused after the same 30 days. |
| 9200022108 | A parcel had a difference from a file that every member had lost. | Likewise, if its version is waived or no member is away. |

## `recover` that goes on failing

The simulated owner discarded after four failures of any kind, which hid them. With that made a failure, 4 of 3,000 schedules failed.

| Schedules | Cause | Now |
|---|---|---|
| 1 | One parcel was damaged after its label had been read. That failed the listing, with which taking and discarding both begin. | The rest is listed and taken, and all can be discarded. |
| 2 | A change rested on bytes that no member had. `recover` blamed the depot, and said "try again". | It says that the whole changes were taken, and what to do about the others. |
| 1 | A change followed a header that had never reached the depot. | The same. |

Dropping such a change unasked was weighed. Another removed device's parcels may have what it needs, as in seed 9400002628, so the owner decides. The simulator now fails on any other error that lasts.

Fresh seed 9500003660 then failed by a fault of the simulated owner. The depot had lost the only chunks of a stolen laptop's saves, and `recover` said so each time. But the count of failures
began again at each start, so an owner who worked in shifts never discarded. It is now kept with the device, which also lets any other lasting error show there.

## Fills by note

A store that was emptied took no answers from notes, only because that was asked of filled devices alone. Flows never had that condition. Without it, a refill ends once every member has answered.
That would wait for a laptop in a drawer, so a note also says whether its depositor lacks anything. Its own answer to the reader's question dates that, and one such member is then enough, as at a meeting.

The device then listed its files, but the first test could not read one: what is synced counted as a first fill, which is not deposited. Asking for those contents by name was rejected, since content that is asked for goes whole,
and every header that came ahead of its difference would have asked. A note now has one flag, set by a device with no member in reach. Such content takes at most half the quota.

## Two wider checks, read again

| Check | Verdict |
|---|---|
| A link may name bytes that are not here (621c643d, 31be52b1) | Kept. At 46a7575a a link was a move, which could name any bytes and needed no excuse. Narrowing it would make `ln` fail where it worked. |
| A read may fail beside a member that has not held the file since it lost its disk (76ebb874) | Kept. The check had counted a holding from before the loss. |

## Second readings

| Commit | Verdict |
|---|---|
| f6a149bf | Agreed, but for the condition above. `status` still said that a depot cannot carry a question. |
| 39469627 | Agreed, by reading. It only adds conditions to naming a holder. |
| a1e09c55 | Agreed, by reading: as strict as before. A discard still needs four failures in a row after the depots are mended, the last of them an incomplete change, and it excuses the loss of nothing that was called deposited. A restart no longer hides a lasting error of another kind. |

## Fresh schedules

Of 10,000 from seed 9500000000, two failed. One is the simulated owner's fault above. A core played about 300 a minute, on a busy machine. 500 takes of `lossy-shifts` passed.

The other, 9500005493, was a cache that dropped a file on the word of [two liars](two-liars.md).

# What users are told of the depot

## The problem

Each verdict assumed that the only way out of a device is another device. `status` said "Not synced" until two had a file, and a wait gave up after 1.5 s with no member.
With a depot, someone whose machines never meet would have seen that all day, about files that were safe.

## Which words change

| Question | Options | Choice |
|---|---|---|
| The default wait | Make it `deposited`, so that `put` passes on a lone laptop; or keep `synced` | Keep it. A script may delete its source after exit 0, and that meant two devices. The message of exit 3 says when the depot has the change. |
| `safe` | A third verdict; or count deposited files | Count them. The question is whether to close the lid, and keeping it open gains nothing. `unsynced` keeps its meaning. |
| What `put` remembers of a local copy | Count a deposit as sent | It does not, so an untouched file is still saved again if that save is lost. |
| No depot answers before `evict` | Refuse, or warn | Warn. A thief could otherwise delay an eviction by blocking the hub, and `recover` gets the work afterwards. |
| A hub that is being replaced has a lost laptop's work | Refuse, or ask | Ask. A hub and a thief must not be able to keep a circle. |

`recover` takes only the list that it showed: the call carries a digest of it. It needs no phrase, since any member can write those files anyway.

## Sleep

logind allows five seconds, and a device under the hub policy must also lock in them. Depositing for four and then locking would have put the keys at risk for the sake of a file.
So that device starts to lock at once, and deposits for 2 s as it closes. Any other uses 4.5 s. A device had also noticed its waking only at its next tick, up to 4 s later, so logind's word is now passed on.

## What running it showed

| Found by | Fault | Change |
|---|---|---|
| Repeating the test of a sleep: 8 of 15 failed | The warning ended once the depot had answered, which can be before the local fsync has. The status then said "only on this device". | It waits for both. |
| Repeating the test of replacing a hub: 7 of 15 failed | A laptop that was killed just after a meeting neither believed the desktop's report nor deposited again. | What only a guess says is safe is deposited. |
| Typing the story | `sync` spent 1.5 s on waiting for members, though the hub listed none. | `--wait deposited` skips that. Other levels keep it, for a device that is just starting. |
| Reading `status` after the story | "Last heard" and "may not have heard of an eviction" moved only when two devices met. After a week of daily use, `status` would have said "Not sure" for good. | A member's latest parcel counts, by the time and the log that it has signed. A hub's replay cannot advance those. |

The first test of a sleep held its open file in the test's own process, and then froze the device. The run hung. Each child of the test closes its copy of that file, which waits for the
mount, and would also have saved the file without any warning. A separate process now holds it.

# One function says what an eviction puts at risk

## The problem

The owner's warnings were in `device`, and the admin's in `admin`. The depot taught only the first that a device can be the last reader of a lost laptop's work,
and neither that a deposited file has a second copy. So a helpdesk destroyed work unwarned, and was warned of losses that were none.

## The decision

`rules/stakes` has a struct of facts, and the sentences. Each side fills in what it can know. The admin's one filler serves the command, lists, approvals, offboarding, the API and the console.

| Fact | The owner knows it from | An admin knows it from |
|---|---|---|
| Files on the device alone | Reports, less what the depot offers | The device's count, less its count of deposits |
| Files on it and in the depot | The depot's listing | That count of deposits |
| Ignored files | Its last hello | Its count |
| Work that only it can open | The slips | What the hubs hold of removed devices, and the log |
| Files shared only with a device that goes too | The reports, as part of the first row | The log |

## Options

**How a device tells of its deposits.** The first try subtracted them from its count of unsynced files, which needed no new field. It failed twice. An offboarding ends every reader, so those files are
at risk again, and nothing said so. And `unsynced` in `admin devices --json` changed its meaning, which three earlier bugs' scripts rely on. So the count stays, and a second says how many are deposited.
A hub or admin of 0.3.1 drops the second, and so warns of too much. The listing of the whole fleet carries it in a field of its own, since the admin sifts listings again, and would have paged by other numbers than the hubs.

**Who can open a parcel.** A hub knows the slips, and a new message could give them. The log does nearly as well, and works with hubs of 0.3.1: no device that joined after the author's removal has a slip.
If every other that may have one goes, the warning is sure. Otherwise it says "perhaps". That is a needless warning in a circle of three, until someone runs `recover`.

## Left

The owner's device cannot ask the hubs what a lost device last reported. So it does not count files that never left that device, and says that it may not.
An admin's counts are as of the device's last contact, and do not fall when another device collects.

# Rotating the root key

**This is a design. It is not in the product, and the root key still cannot be replaced.** A draft was
written, but did not compile, so none of it has run. Nothing was measured.

## The problem

Every circle names the root key in its first record, so a stolen key means a new circle for everyone.
Release 0.2.1 takes an eviction only if that key certified the admin, and refuses a hub list with a new field.

## Options

The first two were rejected on paper.

| Option | Outcome |
|---|---|
| Certificates and lists carry a chain of keys. | 0.2.1 reads neither, so one laptop in a drawer would hold up the answer to a theft. |
| A record in each circle's log announces the rotation. | A thief cites earlier parents. Voiding such records would undo evictions, and 0.2.1 would disagree on the members. |
| The first key goes on signing, and the newest countersigns. | Chosen. Records and certificates do not change, and no phase waits for devices. |

## The design

- The first key stays as the organisation's id. A hub list carries the chain of keys, the digests of the admins'
  certificates and the countersignature among its revoked keys, as it does sites.
- A list replaces another only if it has all of that one's rotations. A longer chain wins whatever its serial.
- The rotation's notice names the earlier keys' notices that stand. A hub that hears late drops the rest.
- The first admin gets a new key, since it shares a home with the root key. An admin whom the home has no
  record of appointing must be revoked first.
- One write of `admin-keys` holds the new keys and the signed notices, so a second run finishes a killed one.
- The policy is signed again with the new escrow key, and devices draw new shares. Sealing the same share
  again would not do, since a thief may have kept the ticket.
- A hub that starts waits up to a second for the other hubs before it takes a list from a caller.

## What it cannot protect

- A thief who rotates first wins, at the whole organisation or at any hub or sleeper that they reach first.
  A lost key cannot be rotated.
- A thief who also has a member device can bring in records by an admin of their own. If held records stay
  valid and all devices agree, one that has heard must take what another took before it heard.
- The old home holds the hubs' keys, so each hub needs `admin hubs replace` afterwards.
- The first admin's old key can still write enrolments, as any revoked admin's can.
- A device of 0.2.1 obeys the old key until it is upgraded, and keeps its share.
- An old ticket and the old key still open an old image of a disk, given its local secret.

## What is left

Fitting it to roles and renewals, a test with 0.2.1, tests of shares and of real kills, fuzzing the
list's new part, a benchmark, and the manual.

# What a depot misses

Four bugs lost intact deposits: a slow listing, a bad listing, a wrong endpoint and three seconds of EIO. Each had its own trigger, and all ended in
`writeOff`, which zeroed the place in the book. The pack then had no user, and the next two sweeps deleted it.

| Option | Why not |
|---|---|
| Confirm each loss with a second request | It mends the listings. A wrong endpoint or an absent disk answers the same twice. |
| Record the endpoint beside the bucket's name | Endpoints are rightly renamed, and it does nothing for a proxy or an unmounted disk. |
| Never call anything lost | Members would go on saying "deposited", and no keeper would mend it. |
| Remember the doubt only in memory | After a restart the hub would vouch for the bytes again. |
| A new kind of record | An earlier release would take the whole book for malformed. |

None of those was built. The choice is one bit in the place: the top bit of the pack's id, which no id has. A missed place is lost to members, keepers and
the quota, and still uses its pack. An earlier release sees a pack that it does not have, and writes it off as it would have.

The hub reads missed places each minute, for at most a minute, with one request for each absent pack. A parcel whose own bytes stay missing still goes after a week,
since no member can release what it cannot open. That needs one more failed read just before, or a hub that was off for the week would drop it at its first sound start.

Places that an earlier release has zeroed cannot be found again.

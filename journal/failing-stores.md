# What a failing store may cost

**Problem.** A bucket or directory holds only packs that are over ten minutes old, yet its failure stopped far more. New saves stayed on one hub, the hub filled its own reserve, a slow line delivered nothing, and a hung share kept its devices while `/healthz` said ready.

| Fault | Options | Chosen |
|---|---|---|
| Each new parcel listed a directive that lay in the store | Store directives again for each parcel, or never read them | Never read. A book can make them all, so a lost one now damages nothing either. |
| One unreadable byte ended a keeper's visit | Order the visit newest first, or send the frame empty and go on | Send it empty, as for lost bytes. Bases must come first, so no order would do. After one failure the visit reads only the home, so a hung store costs it one wait. |
| A read of 4 MiB had a fixed 10 s | Learn the store's rate and size requests by it, or renew the limit by progress | Progress. An estimate from elapsed time takes a store with slow first bytes for a narrow one, and shrinks exactly the requests that should be large. Reading ahead stops after a second, and keeps what has come. |
| A read of a directory cannot be cancelled | A deadline in each store, or one wrapper | `blob.Detach` runs every call apart. It allows one change of an object at a time, since an upload that woke late could truncate the file that its successor was writing. |
| Emptying sparse packs in the store filled the home | Stop while uploads fail, or budget against the room beyond the reserve | Both. The first alone is forgotten at each start. |

Health goes by the last read and the last upload. A failed read is tried again every 5 s, since the devices have left and nothing else would. A sound store gets no extra request. Missing packs do not fail `/healthz`: a hub may rightly run for a week with those.

**Cost.** An idle hub does not notice that its store has failed until it next reads or uploads. Hubs that share a bucket all say 503 while it is down.

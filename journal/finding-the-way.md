# Names, forwarded ports and far relays

**A silent name server.** With two name servers and the first silent, every hub was unreachable: the resolver waits 5 s before it asks the second, and a connection had 3 s, lookup included.
Giving the lookup its own time would have cost 5 s for each connection, which is all that a waking device waits for a hub before it talks to a possible thief. Remembering addresses would not help an admin's first command.
So after 150 ms a second resolver starts beside the system's, and gives each server 400 ms. Only its successes count, so slow servers and split DNS work as before.
A test with real servers then showed that a second one 600 ms away was given up too, and that each search domain cost 400 ms. So each server now has a resolver of its own, which starts 400 ms after the last and is never cut short.
They race only until one has addresses, or every far hub would get two connections.

**A forwarded port.** With no hub nothing told a laptop the router's address. `up --advertise` adds one to the device's own list, which invites, gossip and `peers.json` already carry.
It comes after the local addresses, so that a router that loops back is not used from inside. UPnP was not tried: it would not give a name that follows a changing address.

**A bare cable.** Link-local addresses were dropped everywhere, since they mean nothing on another machine. They do in mDNS, where the listener knows the interface. They are announced only on an interface that has no other.

**A far relay.** A wait gave up after 1.5 s with no session, and a relayed one through a hub 250 ms away takes 4.3 s. A longer fixed time would slow every `put` that really is alone.
The wait now goes on while the hub lists a member, or has not yet answered or failed.

# LAN discovery that names nobody

## Problem

Announcements are heard by everyone on a café's or an office's network. A device's key or its circle's
id, even hashed, is a constant that follows a person from one network to the next, and shows which
machines belong together. A host name often is the person's name.

## Choice

The DNS-SD instance and host are both called by an alias: a random salt and a MAC, under the circle's
id, of that salt and the device's key. A member tests it against each absent peer, at one HMAC each. The
salt changes at every start and change of address.

| Other option | Why not |
|---|---|
| A random name, and dial whoever answers | In an office every device would shake hands with every other. |
| A MAC of the hour, with no salt | Needs clocks that agree, and nothing else in Lockbox does. |
| A secret that changes with the epoch | The devices that most need to meet are those whose logs differ. |

So hubs, admins and evicted devices, which know the circle's id and keys, can recognise an alias if
they are on the same LAN. An announcement can also be replayed with false addresses. That costs some
dials, which fail on the key, and hearsay is kept apart from the addresses that a peer gave itself.

## The responder is not a library's

Most desktops already run a responder, Avahi, on port 5353. Linux gives a unicast packet to only one of
the sockets that share a port, so a second program on the wildcard address takes Avahi's queries. The
first responder did that without meaning to: it bound the group's address, and Go's `net` quietly
replaces a multicast address with the wildcard. It also announced every minute for ever, and left
without a goodbye.

The guess was that a library would have all this right. Each ran in a network namespace, started after a
plain socket that stood in for Avahi, which was then sent 100 unicast packets:

| Responder | The stand-in got |
|---|---|
| Ours at a2ab180 | 0 |
| `hashicorp/mdns` 1.0.7 | 0 |
| `libp2p/zeroconf` 2.2.0 | 0 |
| `brutella/dnssd` 1.2.14 | 0 |
| Ours, binding the group with `bind(2)` | 100 |

So the responder stays ours, on `golang.org/x/net/dns/dnsmessage`, and follows RFC 6762: four
announcements and then silence, questions at doubling intervals up to an hour, known answers left out,
only an interface's own addresses on that interface, and a goodbye. It leaves out the goodbye after a
move to another network, where the old alias beside the new one would tie the two together. Other
systems still bind through `net`, since nothing here can test them.

`TestLANDiscovery` gives two real devices new addresses while they are stopped, with no hub, on IPv4
and on IPv6 alone. Networks with only link-local addresses are not supported.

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

The responder is written on `golang.org/x/net/dns/dnsmessage`. It answers one question, listens for
unasked announcements, and rejoins its groups when interfaces change. No mDNS library was tried.

`TestLANDiscovery` gives two real devices new addresses while they are stopped, with no hub, on IPv4
and on IPv6 alone. Networks with only link-local addresses are not supported.

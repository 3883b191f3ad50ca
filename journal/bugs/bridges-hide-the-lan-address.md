# Four Docker networks hid a laptop from its own LAN

**Found by** the tester of connections.

**Cause.** A device gave out its four numerically lowest IPv4 addresses, and 172.17 sorts before 192.168. Discovery ran only on interfaces that had one of those, and invites had the same four.

**Fix.** Discovery now uses every address, since it tells each network only its own anyway. The short list puts last any address that is the first of its network: a machine that has such an
address has usually made that network, as Docker, libvirt and VirtualBox do. Interface names were rejected as a guide, since they differ between tools and systems, and the default route, since a LAN may have none.

**What is left.** With five other addresses of one family, an invite can still lack the right one. Link-local addresses are still not used.

**Test.** `TestContainerBridgesDoNotHideTheLAN`.

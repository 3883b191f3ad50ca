// Package networks tests real lockbox processes on real kernel networks, in
// namespaces of their own: NAT, relays, changes of address, IPv6 and mDNS.
package networks

package mesh

import (
	"fmt"
	"slices"
)

// NoAdvertising, as a Config's Advertise, ends what an earlier run was given.
const NoAdvertising = "none"

// advertisedPlace is the latest place that the advertised address has in a list. Local addresses
// come before it, so that a router is not used from inside, but an invite has room for only six.
const advertisedPlace = 5

// CheckAdvertise returns an error unless addr will do as a Config's Advertise.
func CheckAdvertise(addr string) error {
	if addr == "" || addr == NoAdvertising || len(usable([]string{addr})) > 0 {
		return nil
	}
	return fmt.Errorf("cannot advertise %q: give a host and a port, such as home.example.com:7700, in %d characters at most", addr, maxAddrLen)
}

// advertising returns the address to advertise, from what this run and the last were given.
func advertising(given, last string) string {
	switch given {
	case NoAdvertising:
		return ""
	case "":
		return last
	}
	return given
}

// withAdvertised adds the advertised address, if there is one, to the machine's own.
func (o *port) withAdvertised(addrs []string) []string {
	if o.advertised == "" {
		return addrs
	}
	return usable(slices.Insert(addrs, min(len(addrs), advertisedPlace), o.advertised))
}

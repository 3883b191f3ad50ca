package proctest

import (
	"fmt"
	"os/exec"
	"slices"

	"lockbox/test/wan"
)

// Cable puts a cable that can delay and lose packets between the newest node of an
// isolated world and the switch. It needs root.
func (n *Node) Cable() *wan.Cable {
	nw := n.world.network
	i := len(nw.macs) - 1
	near, far, wall := fmt.Sprint("near", i), fmt.Sprint("far", i), fmt.Sprint("wall", i)
	cable, err := wan.NewCable("/proc/"+nw.enter[slices.Index(nw.enter, "--target")+1]+"/ns/net", [2]string{near, far})
	n.world.check(err)
	n.world.t.Cleanup(cable.Close)
	nw.ip(nw.enter,
		"link add "+wall+" up type bridge",
		fmt.Sprintf("link set port%d master %s", i, wall),
		"link set "+near+" master "+wall+" up",
		"link set "+far+" master switch up")
	return cable
}

// SetMTU sets that of a node of an isolated world. Any goroutine may call it.
func (n *Node) SetMTU(size int) error {
	return exec.Command(n.Wrapper[0], slices.Concat(n.Wrapper[1:], []string{"ip", "link", "set", "eth0", "mtu", fmt.Sprint(size)})...).Run()
}

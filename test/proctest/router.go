package proctest

import (
	"fmt"
	"slices"
)

// Shell runs a script in the network namespace of a node of an isolated world.
func (n *Node) Shell(script string) {
	w := n.world
	w.t.Helper()
	if w.network == nil {
		w.t.Fatalf("%s shares this machine's network", n.Name)
	}
	n.Exec("sh", "-ec", script)
}

// UseLAN turns on LAN discovery for a device of an isolated world.
func (n *Node) UseLAN() {
	n.Shell("true") // Discovery must never reach a real network.
	n.Serve = []string{"up"}
}

// LosePackets makes a node of an isolated world lose a share of the packets that reach
// it. It needs nftables.
func (n *Node) LosePackets(share float64) {
	n.Shell(fmt.Sprintf(`nft 'table ip lossy {
		chain input { type filter hook input priority filter; iifname eth0 numgen random mod 10000 < %.0f drop; }
	}'`, share*10000))
}

// A NAT says what a router does with UDP, as an nftables rule.
type NAT string

// The kinds of NAT. The first two give an inner port one outer port, wherever it sends.
const (
	SamePorts   NAT = "masquerade"
	OtherPorts  NAT = "masquerade to :17700"
	RandomPorts NAT = "masquerade fully-random"
	NoUDP       NAT = "drop"
)

// BehindNAT moves a node of an isolated world behind a home router of its own,
// which it returns. The router masquerades what goes out, and silently drops
// what nobody inside asked for. It needs nftables.
func (n *Node) BehindNAT(nat NAT) (router *Node) {
	router = n.world.Node(n.Name + "-router")
	subnet := fmt.Sprint("192.168.", n.world.network.hosts)
	pid := n.Wrapper[slices.Index(n.Wrapper, "--target")+1]
	n.Shell("ip link delete eth0")
	router.Shell(`
		ip link add lan0 type veth peer name eth0 netns ` + pid + `
		ip address add ` + subnet + `.1/24 dev lan0
		ip link set lan0 up
		ip route add blackhole default
		echo 1 > /proc/sys/net/ipv4/ip_forward
		nft 'table ip router {
			chain outward { type nat hook postrouting priority srcnat; oifname eth0 meta l4proto udp ` + string(nat) + `; oifname eth0 masquerade; }
			chain inward { type nat hook prerouting priority dstnat; }
			chain itself { type filter hook input priority filter; iifname eth0 drop; }
		}'`)
	n.Shell(`
		ip link set eth0 addrgenmode none
		ip link set eth0 up
		ip address add ` + subnet + `.2/24 dev eth0
		ip route add default via ` + subnet + `.1`)
	n.Addr = subnet + ".2:7700"
	return router
}

// Forward makes a router pass its port 7700 to a node behind it.
func (n *Node) Forward(to *Node) {
	n.Shell("nft add rule ip router inward iifname eth0 tcp dport 7700 dnat to " + to.Addr)
}

package networks

import (
	"slices"
	"testing"

	"lockbox/test/proctest"
)

func TestALaptopAwayFindsTheAdvertisedAddress(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	server, laptop := w.Node("server"), w.Node("laptop")
	router := server.BehindNAT(proctest.RandomPorts)
	laptop.BehindNAT(proctest.RandomPorts)
	router.Forward(server)
	server.Init()
	if r := server.Try(nil, "up", "--advertise", "no-port"); r.Status != 2 {
		t.Errorf("an address with no port gives %+v", r)
	}
	server.Up(anywhere, "--advertise", router.Addr)
	laptop.Join(server)
	laptop.Up(anywhere)
	w.Settle(server, laptop)
	for _, n := range []*node{laptop, server} {
		n.Stop()
		n.Up(anywhere)
	}
	w.Settle(server, laptop)
	if laptop.Put("f", "from a hotel"); server.Cat("f") != "from a hotel" || !slices.Contains(server.Status().Addresses, router.Addr) {
		t.Errorf("after a restart the server has the addresses %q", server.Status().Addresses)
	}
	server.Stop()
	if server.Up(anywhere, "--advertise=none"); slices.Contains(server.Status().Addresses, router.Addr) {
		t.Error("the address is still advertised")
	}
}

func TestTwoDevicesMeetOnABareCable(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	pair := w.Circle("a", "b")
	for _, n := range pair {
		n.Stop()
		n.Shell("ip address flush eth0; ip address add fe80::" + n.Name + "/64 dev eth0 nodad")
		n.UseLAN()
		n.Up(anywhere)
	}
	pair[0].Save("f", "by cable")
	if w.Settle(pair...); pair[1].Cat("f") != "by cable" {
		t.Error("the file differs")
	}
}

package wire

import (
	"bytes"
	"slices"
	"testing"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

func TestAReplyOpensOnlyForItsOwnQuery(t *testing.T) {
	device, hub, id := org.NewKey(), org.NewKey(), circle.ID{1, 2, 3, 4, 5, 6, 7, 8}
	heads := []circle.RecordID{{1}}
	datagram, ours, _ := SealQuery(device, org.KeyOf(hub), id, heads)
	_, later, _ := SealQuery(device, org.KeyOf(hub), id, heads)
	if self := circle.IDOf(device); bytes.Contains(datagram, id[:8]) || bytes.Contains(datagram, self[:8]) {
		t.Error("the query shows whose it is")
	}
	if _, _, err := NewQueryKey(org.NewKey()).Open(datagram); err == nil {
		t.Error("another hub opens it")
	}
	q, theirs, err := NewQueryKey(hub).Open(datagram)
	if err != nil || q.Circle != id || q.Device != circle.IDOf(device) || !slices.Equal(q.Heads, heads) {
		t.Fatal(q, err)
	}
	reply := theirs.SealReply(Reply{Checked: true, Heads: heads, Records: [][]byte{make([]byte, QuerySize)}, Online: []circle.DeviceID{}})
	if r := ours.OpenReply(reply); len(reply) != len(datagram) || r == nil || !r.Checked || r.Records != nil || r.Online == nil {
		t.Errorf("a reply of %d bytes: %+v", len(reply), r)
	}
	if later.OpenReply(reply) != nil || ours.OpenReply(datagram) != nil {
		t.Error("an old reply, or the query itself, counts as an answer")
	}
}

func TestAQueryMustBeSignedByTheDeviceItNames(t *testing.T) {
	hub, forged := org.NewKey(), org.NewKey()
	copy(forged[32:], org.NewKey()[32:]) // The public half is another device's.
	datagram, _, _ := SealQuery(forged, org.KeyOf(hub), circle.ID{}, nil)
	if _, _, err := NewQueryKey(hub).Open(datagram); err == nil {
		t.Error("it was taken")
	}
}

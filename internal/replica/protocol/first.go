package protocol

import (
	"github.com/fxamacker/cbor/v2"

	"lockbox/internal/rules/circle"
)

// firstVersion is the protocol of release 0.1.0. Only its hello is still spoken, so that
// such a device hears of evictions, and tells of them.
const firstVersion = 1

type firstHello struct {
	_                                 struct{} `cbor:",toarray"`
	Epoch                             circle.Epoch
	Heads                             []circle.RecordID
	Records                           [][]byte
	Ack                               circle.Epoch
	Ready, Filled, Rewrapped, Refused bool
}

// AppendFirstHello is AppendHello for a peer whose own hello was First. It never says
// Ready, so the peer sends no data.
func AppendFirstHello(b []byte, h *Hello) []byte {
	body, err := cbor.Marshal(firstHello{Epoch: h.Epoch, Heads: h.Heads, Records: h.Records, Ack: h.Ack, Rewrapped: h.Rewrapped})
	if err != nil {
		panic(err) // it holds nothing that cannot be encoded
	}
	return append(append(append(b, make([]byte, countsSize)...), firstVersion, kindHello), body...)
}

func parseFirstHello(body []byte) (*Hello, error) {
	var h firstHello
	err := cbor.Unmarshal(body, &h)
	return &Hello{Epoch: h.Epoch, Heads: h.Heads, Records: h.Records, Ack: h.Ack, Rewrapped: h.Rewrapped, Outdated: true, First: true, Before04: true}, err
}

package share

import "lockbox/internal/rules/org"

// A Mark is a hub's word that its disk had got to some time. Other hubs keep its
// latest. If one shows a mark from when this disk says that the hub was down, the
// disk has been rolled back, and its pieces may have been erased since.
type Mark struct {
	_    struct{} `cbor:",toarray"`
	Hub  org.Key
	Time Time
}

func (Mark) domain() string     { return "lockbox share mark\x00" }
func (m Mark) signer() [32]byte { return m.Hub }

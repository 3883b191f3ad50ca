package org

import "errors"

// What a device needs in order to unlock.
const (
	UnlockLocal = "local" // its own secret
	UnlockHub   = "hub"   // and its share from the hubs
)

// NeedsHub reports whether a notice, which may be nil, is the hub policy.
func (n *Notice) NeedsHub() bool { return n != nil && n.Kind == Ruled && len(n.Escrow) > 0 }

// ParsePolicy verifies that some bytes are a root key's policy.
func ParsePolicy(data []byte, root Key) (*Notice, error) {
	n, err := ParseNotice(data)
	if err == nil && (n.Kind != Ruled || n.Root() != root) {
		return nil, errors.New("the notice is not this organisation's policy")
	}
	return n, err
}

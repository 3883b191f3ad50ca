package org

import "errors"

// What a device needs in order to unlock.
const (
	UnlockLocal = "local" // its own secret
	UnlockHub   = "hub"   // and its share from the hubs
)

// NeedsHub reports whether a notice, which may be nil, is the hub policy.
func (n *Notice) NeedsHub() bool { return n != nil && n.Kind == Ruled && len(n.Escrow) > 0 }

// ParsePolicy verifies that some bytes are a policy by a list's root key, or a later one.
func ParsePolicy(data []byte, list *HubList) (*Notice, error) { return parseRule(Ruled, data, list) }

func parseRule(kind NoticeKind, data []byte, list *HubList) (*Notice, error) {
	n, err := ParseNotice(data)
	if err == nil && (n.Kind != kind || n.Root() != list.Root) {
		return nil, errors.New("the notice is not this organisation's policy")
	} else if err == nil && !list.Honours(n) {
		return nil, ErrOldRoot
	}
	return n, err
}

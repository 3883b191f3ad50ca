package identity

import (
	"slices"

	"lockbox/internal/rules/circle"
)

// lastingUses are those of LastingKey whose records stay in a home through join and init.
var lastingUses = []string{"checkouts", "undos-1"}

// Succeed has new keys take over what a home's earlier ones vouch for.
func (k *Keys) Succeed(old *Keys) {
	k.Lasting = map[string][]byte{}
	for _, use := range lastingUses {
		k.Lasting[use] = old.LastingKey(use)
	}
	// Releases up to 0.2.0 did not note whose indexes they had left, so no list would be whole.
	if k.Former = nil; len(old.OldKEM) == 0 || len(old.Former) > 0 {
		k.Former = slices.Concat([]circle.DeviceID{old.ID}, old.FormerIDs())
	}
}

// FormerIDs returns Former for as long as there are old keys, and so may be old indexes.
func (k *Keys) FormerIDs() []circle.DeviceID {
	if len(k.OldKEM) == 0 {
		return nil
	}
	return k.Former
}

package identity

import (
	"slices"

	"lockbox/internal/rules/circle"
)

// lastingUses are those of LastingKey whose records stay in a home through join and init.
var lastingUses = []string{"checkouts", "undos-1"}

const (
	// earlierSecrets names the entry of Lasting that has the chunk secrets of earlier keys, end to end.
	earlierSecrets = "chunk-secrets"
	maxSecrets     = 32
)

// ChunkSecrets returns those of the home's circles, oldest first, and the place of the present one.
// The record of local copies needs them all. Past maxSecrets, the newest take turns in the last place.
func (k *Keys) ChunkSecrets() (all [][32]byte, current int) {
	for b := k.Lasting[earlierSecrets]; len(b) >= len(k.ChunkSecret); b = b[len(k.ChunkSecret):] {
		all = append(all, [32]byte(b))
	}
	if !slices.Contains(all, k.ChunkSecret) {
		all = append(all[:min(len(all), maxSecrets-1)], k.ChunkSecret)
	}
	return all, slices.Index(all, k.ChunkSecret)
}

// Succeed has new keys take over what a home's earlier ones vouch for.
func (k *Keys) Succeed(old *Keys) {
	secrets, _ := old.ChunkSecrets()
	k.Lasting = map[string][]byte{}
	for _, secret := range secrets {
		k.Lasting[earlierSecrets] = append(k.Lasting[earlierSecrets], secret[:]...)
	}
	for _, use := range lastingUses {
		k.Lasting[use] = old.LastingKey(use)
	}
	if k.Former = nil; old.listsFormer() {
		k.Former = slices.Concat([]circle.DeviceID{old.ID}, old.FormerIDs())
	}
}

// listsFormer is false of the keys of releases up to 0.2.0, which did not note whose indexes
// they had left. No list that grew from those would be whole.
func (k *Keys) listsFormer() bool { return len(k.OldKEM) == 0 || len(k.Former) > 0 }

// FormerIDs returns Former for as long as there are old keys, and so may be old indexes.
func (k *Keys) FormerIDs() []circle.DeviceID {
	if len(k.OldKEM) == 0 {
		return nil
	}
	return k.Former
}

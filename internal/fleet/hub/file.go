package hub

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
)

const (
	fileLabel   = "LOCKBOX HUB"
	fileVersion = 1
	listName    = "hubs"
)

// MarshalFile returns what a hub needs to start: its key and the hub list.
func MarshalFile(key ed25519.PrivateKey, hubs *org.HubList) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: fileLabel, Bytes: slices.Concat([]byte{fileVersion}, key.Seed(), hubs.Marshal())})
}

// ParseFile reverses MarshalFile.
func ParseFile(data []byte) (ed25519.PrivateKey, *org.HubList, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != fileLabel || len(block.Bytes) <= ed25519.SeedSize || block.Bytes[0] == 0 {
		return nil, nil, errors.New("not a hub's configuration: make one with `lockbox admin hub-config`")
	}
	if block.Bytes[0] > fileVersion {
		return nil, nil, fmt.Errorf("hub configuration: %w", org.ErrNewer)
	}
	key := ed25519.NewKeyFromSeed(block.Bytes[1:][:ed25519.SeedSize])
	hubs, err := org.ParseHubList(block.Bytes[1+ed25519.SeedSize:])
	if err == nil && !hubs.IsHub(org.KeyOf(key)) {
		err = errors.New("the configuration's key is not in its hub list: make it again with `lockbox admin hub-config`")
	}
	return key, hubs, err
}

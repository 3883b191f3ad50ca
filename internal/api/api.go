// Package api is a running device's HTTP interface, on a Unix socket in its
// home, and the client that the command line uses. docs/commands.md lists the
// routes.
package api

import (
	"time"
)

// Status answers "is it safe to close the lid?".
type Status struct {
	Device          string    `json:"device"`
	Name            string    `json:"name"`
	Circle          string    `json:"circle"`
	State           string    `json:"state"`
	Epoch           string    `json:"epoch"`
	RecipientDigest string    `json:"recipient_digest"`
	Members         []string  `json:"members"`
	PeersOnline     int       `json:"peers_online"`
	HubConnected    bool      `json:"hub_connected"`
	Files           int       `json:"files"`
	Unsynced        int       `json:"unsynced"`
	StaleEnvelopes  int       `json:"stale_envelopes"`
	Conflicts       int       `json:"conflicts"`
	BytesSent       int64     `json:"bytes_sent"`
	BytesReceived   int64     `json:"bytes_received"`
	PushesRefused   int64     `json:"pushes_refused"`
	LastHeard       time.Time `json:"last_heard,omitzero"`
	Addresses       []string  `json:"addresses"`
}

// Device is one of the devices that the membership log knows.
type Device struct {
	ID      string `json:"id"`
	Name    string `json:"name"`
	State   string `json:"state"`
	Online  bool   `json:"online"`
	Self    bool   `json:"self"`
	Sponsor string `json:"sponsor,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

// Record is one record of the membership log.
type Record struct {
	ID      string   `json:"id"`
	Kind    string   `json:"kind"`
	Subject string   `json:"subject"`
	Name    string   `json:"name,omitempty"`
	Parents []string `json:"parents"`
}

// Path is a path in the folder. JSON strings hold only UTF-8, so Raw carries
// the exact bytes of any other path.
type Path struct {
	Text string `json:"path"`
	Raw  []byte `json:"raw_path,omitempty"`
}

package circle

import "lockbox/internal/rules/org"

// A Founder is the public part of a circle's first device and its owner.
type Founder struct {
	Device DeviceID
	Owner  org.Key
	Name   string
	KEM    []byte
}

// Draft returns the circle's first record, for the device, the owner key and any certificate's key to sign.
func (f Founder) Draft(time int64, user *org.Cert) (*Draft, error) {
	d := &Draft{Body: Body{Kind: Found, Time: time, Subject: f.Device, Owner: f.Owner, Name: f.Name, KEM: f.KEM, Cert: user}}
	return d, d.checkShape()
}

// Package api is a running device's HTTP interface, on a Unix socket in its
// home, and the client that the command line uses. docs/commands.md lists the
// routes.
package api

import "time"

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
	HubError        string    `json:"hub_error,omitempty"`    // why none of its hubs is connected
	Credential      string    `json:"credential,omitempty"`   // while locked, the file in which systemd gave the device its secret
	PersonalHub     string    `json:"personal_hub,omitempty"` // the address of the hub that the circle has adopted
	Files           int       `json:"files"`
	Ignored         int       `json:"ignored"` // not among Files
	Unsynced        int       `json:"unsynced"`
	UnsyncedChanges int       `json:"unsynced_changes"` // deletions and directories too
	Incoming        int       `json:"incoming"`
	DiskFull        bool      `json:"disk_full"`
	StaleEnvelopes  int       `json:"stale_envelopes"`
	Conflicts       int       `json:"conflicts"`
	BytesSent       int64     `json:"bytes_sent"`
	BytesReceived   int64     `json:"bytes_received"`
	PushesRefused   int64     `json:"pushes_refused"`
	LastHeard       time.Time `json:"last_heard,omitzero"`
	Addresses       []string  `json:"addresses"`

	// AwaitedSides are not among Conflicts.
	AwaitedSides []AwaitedSide `json:"awaited_sides,omitempty"`

	// Deposited and DepositedChanges are the parts of Unsynced and UnsyncedChanges that a depot holds.
	Deposited        int `json:"deposited"`
	DepositedChanges int `json:"deposited_changes"`
	// Arriving is the part of Unsynced that another member has, and that this device is still storing.
	Arriving        int `json:"arriving"`
	arrivingChanges int
	inventoried     bool // the hubs keep some of its files for a rescue
	// Depot is DepotReady or another of those states. It is empty with no hub, or no other member.
	Depot string     `json:"depot,omitempty"`
	Left  []LeftWork `json:"left,omitempty"`

	// Sending is of the work that is neither synced nor deposited, and WaitingSince is when the oldest of that was saved.
	Sending      *Progress `json:"sending,omitempty"`
	Fetching     *Progress `json:"fetching,omitempty"`
	WaitingSince time.Time `json:"waiting_since,omitzero"`

	// Absent counts the files whose content is not on this disk. Of those,
	// AbsentUnsynced have fewer than two copies, and Unheld none that is known.
	Absent         int `json:"absent"`
	AbsentUnsynced int `json:"absent_unsynced"`
	Unheld         int `json:"unheld"`
	// Unfit counts those that wait for room on this disk, and PinnedAbsent those that are pinned.
	Unfit        int `json:"unfit"`
	PinnedAbsent int `json:"pinned_absent"`
	// Stored is the space that content takes here, history included.
	Stored    int64 `json:"stored"`
	CacheSize int64 `json:"cache_size,omitempty"`

	Ignoring
	Transfers

	// UndosWaiting has, by the id of each device whose undo waits for an approval, the time from which that is.
	UndosWaiting map[string]time.Time `json:"undos_waiting,omitempty"`

	// Rescue is left out if the circle is in no organisation.
	Rescue *Rescue `json:"rescue,omitempty"`

	// PhraseRequests are the ids of the members that are asking an admin for a new owner phrase.
	PhraseRequests []string `json:"phrase_requests,omitempty"`
	// Unlock is what this home needs in order to unlock: "local" or "hub". A locked device does not say.
	Unlock string `json:"unlock,omitempty"`
	// OfflineUntil is the end of its allowance to unlock without a hub.
	OfflineUntil time.Time `json:"offline_until,omitzero"`

	// HeldOpen counts the files in Unsynced whose changes the mount has yet to save.
	HeldOpen int `json:"held_open"`
	// Unsaved has the first of their paths, of those that it has failed to save, and of the uploads under way.
	Unsaved       []string `json:"unsaved,omitempty"`
	mountProblems []string
	// Safe is the answer, and Verdict gives it in words.
	Safe    bool   `json:"safe"`
	Verdict string `json:"verdict"`
	// Problems need someone to act, and Notes are only worth knowing. The verdict
	// may repeat one. All are sentences, safe to print.
	Problems []string `json:"problems"`
	Notes    []string `json:"notes"`
}

// Device is one of the devices that the membership log knows.
type Device struct {
	ID      string `json:"id"`
	Name    string `json:"name"`
	State   string `json:"state"`
	Online  bool   `json:"online"`
	Self    bool   `json:"self"`
	Relayed bool   `json:"relayed"`
	// Paused and Metered are known of this device, and of those that are online.
	Paused  bool `json:"paused,omitempty"`
	Metered bool `json:"metered,omitempty"`
	// Path is "direct" or "relay" for another member that is online.
	Path    string `json:"path,omitempty"`
	Sponsor string `json:"sponsor,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// LastHeard is when another member was last in touch with this device.
	LastHeard time.Time `json:"last_heard,omitzero"`
	// Label is Name, with the id and the date of joining if another device has a name like it.
	Label  string    `json:"label,omitempty"`
	Joined time.Time `json:"joined,omitzero"`
}

// Record is one record of the membership log.
type Record struct {
	ID      string    `json:"id"`
	Kind    string    `json:"kind"`
	Subject string    `json:"subject"`
	Name    string    `json:"name,omitempty"` // the subject's
	By      string    `json:"by,omitempty"`   // the name of the member or admin who signed
	Parents []string  `json:"parents"`
	Time    time.Time `json:"time,omitzero"` // by its signer's clock
	// Member is the id of the device that By names.
	Member string `json:"member,omitempty"`
}

// Invitation is a one-time code with which a device can join.
type Invitation struct {
	Code     string   `json:"code"`
	Warnings []string `json:"warnings,omitempty"`
}

// EvictionPlan says what evicting a device would cost.
type EvictionPlan struct {
	Target    Device    `json:"target"`
	Warnings  []string  `json:"warnings"`
	Effects   []string  `json:"effects"`
	Ignored   int       `json:"ignored"` // files that the target keeps to itself
	LastWrite time.Time `json:"last_write,omitzero"`
	// Also has the ids of the keys that go with the target, given a time of loss. Sponsors says that some time would give any.
	Also     []string `json:"also,omitempty"`
	Sponsors bool     `json:"sponsors,omitempty"`
}

// LeavePlan says what this device's leaving would cost.
type LeavePlan struct {
	Warnings []string `json:"warnings"`
}

// MembershipChange is a new record in the log, and who else has it on disk.
type MembershipChange struct {
	Epoch   string   `json:"epoch"`
	Holders []string `json:"holders"`
	Hub     bool     `json:"hub"`
	// Ignored counts the files that a device which has left did not hand over.
	Ignored int `json:"ignored,omitempty"`
	// Phrase is the new owner phrase, if that is what changed.
	Phrase string `json:"phrase,omitempty"`
	// Code is what an admin needs in order to approve a phrase that was forgotten.
	Code string `json:"code,omitempty"`
	// Proposal confirms a phrase that has yet to replace the old one.
	Proposal string `json:"proposal,omitempty"`
	// Warning names the members that a change of phrase has not heard from. Alone says that it has heard from none.
	Warning string `json:"warning,omitempty"`
	Alone   bool   `json:"alone,omitempty"`
	// Already says that the device was evicted before, and that nothing was signed.
	Already bool `json:"already,omitempty"`
	// Also has the keys that were evicted along with a lost device. PhraseKnown says that they were admitted with today's phrase.
	Also        []Device `json:"also,omitempty"`
	PhraseKnown bool     `json:"phrase_known,omitempty"`
	// NoStandby says why a new phrase has left the circle without a standby.
	NoStandby string `json:"no_standby,omitempty"`
}

// ownerRequest is the body of a call that needs the owner phrase.
type ownerRequest struct {
	Phrase string `json:"phrase"`
	Device string `json:"device,omitempty"`
	// Since is when that device was lost. What it has admitted since then is evicted too.
	Since time.Time `json:"since,omitzero"`
}

// phraseRequest is the body of a call that replaces the owner phrase, or takes a step towards that.
type phraseRequest struct {
	// AnswerTo, with Forgotten, is an empty sealed phrase, which has the new one come back sealed.
	AnswerTo  string `json:"answer_to,omitempty"`
	Phrase    string `json:"phrase,omitempty"`
	Forgotten bool   `json:"forgotten,omitempty"`
	Propose   bool   `json:"propose,omitempty"`
	Confirm   string `json:"confirm,omitempty"`
}

// Entry is one version of a file, directory or link.
type Entry struct {
	Path string `json:"path"`
	// RawPath has the exact bytes of a path that is not UTF-8, which a JSON
	// string cannot hold.
	RawPath []byte `json:"raw_path,omitempty"`
	// Type is "file", "dir" or "symlink", or in a history "deleted".
	Type       string `json:"type"`
	Size       int64  `json:"size"`
	Copies     int    `json:"copies"`
	ConflictOf string `json:"conflict_of"`
	// RawConflictOf is to ConflictOf as RawPath is to Path.
	RawConflictOf []byte    `json:"raw_conflict_of,omitempty"`
	Mode          uint32    `json:"mode"`
	MTime         time.Time `json:"mtime"`
	Target        string    `json:"target,omitempty"`
	Version       string    `json:"version"`
	// Local says that the content is on this disk, and Pinned that it is kept there. In a listing, a
	// pinned directory is local once all its files are.
	Local  bool `json:"local"`
	Pinned bool `json:"pinned"`
	// PinnedAbove says that its directory is pinned, so that it cannot be unpinned by itself.
	PinnedAbove bool `json:"pinned_above,omitempty"`
	// Ignored says that it stays on this device.
	Ignored bool `json:"ignored"`
	// Device names the version's author.
	Device string `json:"device"`
	// DeviceLabel is the author's Label. A directory's listing leaves it out.
	DeviceLabel string `json:"device_label,omitempty"`
}

// ExactPath returns the path byte for byte.
func (e *Entry) ExactPath() string {
	if e.RawPath != nil {
		return string(e.RawPath)
	}
	return e.Path
}

// ExactConflictOf returns ConflictOf byte for byte.
func (e *Entry) ExactConflictOf() string {
	if e.RawConflictOf != nil {
		return string(e.RawConflictOf)
	}
	return e.ConflictOf
}

// Revision is an entry in a path's history.
type Revision struct {
	Entry
	Time    time.Time `json:"time"`
	Current bool      `json:"current"`
}

// Change is what a write did.
type Change struct {
	// Lost counts the changes of this device that a sync knows to be lost, and cannot name.
	Lost int `json:"lost,omitempty"`
	// Poll is set by a sync that waits for other members.
	*Poll
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	// Version is the one that now stands at a single path.
	Version string `json:"version,omitempty"`
	// Level is the level that was reached by all but the files that Ignored counts,
	// which are only saved. It is Saved if nothing else has changed.
	Level   string `json:"level"`
	Ignored int    `json:"ignored,omitempty"`
	// Covered counts the files and directories that Unignore has left ignored, as a rule covers them.
	Covered int `json:"covered,omitempty"`
	// Skipped counts the files of a Checkout that were left alone, being unedited there
	// and changed in the folder. Conflicts counts those that had changed in both.
	Skipped   int `json:"skipped,omitempty"`
	Conflicts int `json:"conflicts,omitempty"`
	// Undone lists what an undo or a restore did, or would do.
	Undone []Undone `json:"undone,omitempty"`
	// Listing stands for the dry run of a restore to a time. A restore that is given it replaces nothing that has come since.
	Listing string `json:"listing,omitempty"`
	// Unsure has the paths at which an undo leaves a change that is dated before its
	// time, but arrived after it.
	Unsure []string `json:"unsure,omitempty"`
	// LeftOut has the files under a restored directory that were deleted at another time, and stay deleted.
	LeftOut []string `json:"left_out,omitempty"`
}

// Undone is one step of an undo or a restore.
type Undone struct {
	Path   string `json:"path"`
	Action string `json:"action"`
	// From is the path that it leaves, if it is renamed back.
	From string `json:"from,omitempty"`
}

// Inspection is what a version's stored envelope says.
type Inspection struct {
	Path       string            `json:"path"`
	Version    string            `json:"version"`
	Epoch      string            `json:"epoch"`
	Recipients []string          `json:"recipients"`
	Holders    []string          `json:"holders"`
	Wraps      map[string]string `json:"wraps"`
}

// Verification is the outcome of checking the whole store.
type Verification struct {
	*Poll
	Checked        int `json:"checked"`
	Damaged        int `json:"damaged"`
	Repaired       int `json:"repaired"`
	StaleEnvelopes int `json:"stale_envelopes"`
	// Flawed says that a file of the store has damaged records, even if no version needed them.
	Flawed bool `json:"flawed,omitempty"`
	// Unreadable names the files that are still damaged.
	Unreadable []string `json:"unreadable"`
	// UnsoundUnits names the units that do not have just the files that their last writer had.
	UnsoundUnits []string `json:"unsound_units,omitempty"`
}

// The levels of safety that a write can wait for.
const (
	Saved     = "saved"     // on this disk
	Deposited = "deposited" // Synced, or on this disk and in a depot
	Synced    = "synced"    // on two members
	All       = "all"       // Synced, and on whoever else is online
)

// Wait says how long a write waits, and for what.
type Wait struct {
	// Level is Synced if empty, or Saved for what is ignored.
	Level string
	// Timeout bounds the time without progress. If it is nil
	// the bound is 30 s, and the wait ends early when no member is reachable.
	Timeout *time.Duration
}

package adminapi

import (
	"net/http"
	"strconv"

	"lockbox/internal/fleet/admin"
)

func routes() []route {
	const get, post = http.MethodGet, http.MethodPost
	var (
		user   = param{name: "user", about: "A user's whole name, in any case."}
		device = param{name: "device", about: "A device's id, or its first 8 or more digits. With a user, also its name."}
		serial = param{name: "serial", about: "The machine's serial number, in place of device."}
		limit  = param{name: "limit", about: "The most to list.", min: 1, max: 1000, usual: "100"}
		clue   = []param{user, device, serial}
		loss   = []param{user, device, serial, {name: "since", about: "When the device was lost. What it has admitted since then is evicted too, be it a standby.", isTime: true}}
	)
	return []route{{
		id: "getToken", method: get, path: "/v1/token", need: Auditor, read: (*call).token, answer: Token{},
		about: "Show the caller's token.",
	}, {
		id: "getStatus", method: get, path: "/v1/status", need: Auditor, read: (*call).status, answer: status{},
		about: "Count the fleet, and list the hubs, the requests for a new phrase, and the newest open evictions.", params: []param{limit},
	}, {
		id: "findUsers", method: get, path: "/v1/users", need: Auditor, read: (*call).users, answer: list[admin.User]{},
		about: "Find users, the best match first.", params: []param{{name: "q", about: "Parts of the name."}, limit},
	}, {
		id: "findDevices", method: get, path: "/v1/devices", need: Auditor, read: (*call).devices, answer: list[admin.Device]{},
		about: "List a user's devices, or those with an id or a serial number.", params: clue,
	}, {
		id: "listMembers", method: get, path: "/v1/members", need: Auditor, read: (*call).members, answer: members{},
		about: "Page through the fleet's members, by user. Serial numbers are left out.",
		params: []param{
			{name: "unsynced", about: "Only those that have reported unsynced files that are not in the depot.", oneOf: []string{"true"}},
			{name: "at_risk", about: "The same, with the circles that have the oldest such work first.", oneOf: []string{"true"}},
			{name: "not_seen_days", about: "Only those that no hub has heard from for so long.", max: 3650},
			{name: "version", about: "Only those that run this version."},
			{name: "from", about: "How many to pass over.", max: 1 << 30}, limit,
		},
	}, {
		id: "listLocks", method: get, path: "/v1/locks", need: Auditor, read: (*call).locks, answer: list[admin.Lock]{},
		about:  "Say whether a user's devices have been unlocked. It needs the hub policy.",
		params: []param{user.needed(), device, {name: "lost", about: "When the owner last had the device.", isTime: true}},
	}, {
		id: "listEnrolments", method: get, path: "/v1/enrolments", need: Auditor, read: (*call).enrolments, answer: list[admin.Enrolment]{},
		about: "List a user's enrolments or, with no user, all that have never been started.", params: []param{user},
	}, {
		id: "listAdmins", method: get, path: "/v1/admins", need: Auditor, read: (*call).admins, answer: list[admin.Colleague]{},
		about: "List the admins, and the tokens that have keys.",
	}, {
		id: "getAudit", method: get, path: "/v1/audit", need: Auditor, read: (*call).audit, answer: media{"text/csv", "application/json"},
		about: "Download a report for `lockbox admin check-audit`.",
		params: []param{
			{name: "format", oneOf: []string{"csv", "json"}, usual: "csv"},
			{name: "since", about: "Only what has changed since then.", isTime: true},
			{name: "partial", about: "Take a report that lacks some hubs, and says so.", oneOf: []string{"true"}},
		},
	}, {
		id: "listEvictions", method: get, path: "/v1/evictions", need: Auditor, read: (*call).evictions, answer: list[admin.Eviction]{},
		about: "List a user's evictions or, with no user, all that are open. The state is pending, accepted, complete or no-members.", params: []param{user},
	}, {
		id: "previewEviction", method: get, path: "/v1/evictions/preview", need: Helpdesk, read: (*call).previewEviction, answer: admin.Preview{},
		about: "Say what evicting a device would do.", params: loss,
	}, {
		id: "evict", method: post, path: "/v1/evictions", need: Helpdesk, act: (*call).evict,
		about: "Evict a device. Past the token's hourly limit, it is held for a second admin.", params: loss,
	}, {
		id: "previewOffboarding", method: get, path: "/v1/offboardings/preview", need: Helpdesk, read: (*call).previewOffboarding, answer: admin.Leaver{},
		about: "Say what offboarding a user would do.", params: []param{user.needed()},
	}, {
		id: "offboard", method: post, path: "/v1/offboardings", need: Helpdesk, act: (*call).offboard,
		about: "Evict all of a user's devices, and end their enrolments. From a helpdesk, it is always held for a second admin.", params: []param{user.needed()},
	}, {
		id: "approvePhrase", method: post, path: "/v1/phrase-approvals", need: Admin, act: (*call).approvePhrase,
		about:  "Co-sign a request for a new owner phrase. Make sure who is asking, since a thief can ask too.",
		params: []param{user.needed(), {name: "code", about: "The eight digits that their device showed.", required: true}, device},
	}, {
		id: "listStandbys", method: get, path: "/v1/standbys", need: Auditor, read: (*call).standbys, answer: list[admin.Readiness]{},
		about: "Say whether a user could be rescued or, with no user, list the circles that could not, or should have a new standby.", params: []param{user},
	}, {
		id: "evictStandbys", method: post, path: "/v1/standby-evictions", need: Helpdesk, act: (*call).evictStandby,
		about: "Evict a standby. Its user then cannot be rescued, and with no device left loses all that the hubs keep for them.",
		params: []param{
			user.needed(), {name: "standby", about: "Its whole id, from /v1/standbys.", required: true},
			{name: "forgo", about: "Give up the files of a user who has no device left. Without it, that is refused.", oneOf: []string{"true"}},
		},
	}, {
		id: "listRescues", method: get, path: "/v1/rescues", need: Helpdesk, read: (*call).rescues, answer: list[admin.Machine]{},
		about: "List a user's machines that wait for a rescue. Their codes are left out: the caller reads one out.", params: []param{user.needed()},
	}, {
		id: "approveRescue", method: post, path: "/v1/rescue-approvals", need: Helpdesk, act: (*call).approveRescue,
		about:  "Let a waiting machine into its user's circle. Make sure who is asking, since a thief who has their phrase can ask too.",
		params: []param{user.needed(), {name: "code", about: "The eight digits that the machine shows.", required: true}},
	}, {
		id: "listQuotas", method: get, path: "/v1/quotas", need: Auditor, read: (*call).quotas, answer: list[admin.Quota]{},
		about: "Show how much each circle of a user may hold in the depots or, with no user, list the quotas that admins have given.", params: []param{user},
	}, {
		id: "setQuota", method: post, path: "/v1/quotas", need: Admin, act: (*call).setQuota,
		about:  "Give a user a larger quota than every circle has.",
		params: []param{user.needed(), {name: "size", about: "Such as 50GB, or 0 to take it back.", required: true}},
	}, {
		id: "listRequests", method: get, path: "/v1/requests", need: Auditor, read: (*call).requests, answer: list[admin.Approval]{},
		about: "List the last week's requests for a second admin. The state is waiting, approved or refused.",
	}, {
		id: "getRequest", method: get, path: "/v1/requests/{id}", need: Auditor, read: (*call).request, answer: review{},
		about: "Show a request, and how each of its rows stands.",
	}, {
		id: "approveRequest", method: post, path: "/v1/requests/{id}/approve", need: Admin, act: (*call).approve,
		about: "Carry out another's request.",
	}, {
		id: "refuseRequest", method: post, path: "/v1/requests/{id}/refuse", need: Helpdesk, act: (*call).decline,
		about: "Turn a request down. A helpdesk can only take back its own.",
	}, {
		id: "readEvents", method: get, path: "/v1/events", need: Auditor, read: (*call).events, answer: admin.EventPage{},
		about: "Read the next part of the feed of events.",
		params: []param{
			{name: "cursor", about: "From the last answer. With none, the feed is read from its start."},
			{name: "limit", about: limit.about, min: 1, max: admin.MaxEvents, usual: strconv.Itoa(usualEvents)},
			{name: "wait", about: "How many seconds to wait for an event, if there is none.", max: longestEventsWait},
		},
	}, {
		id: "getMetrics", method: get, path: "/v1/metrics", need: Auditor, read: (*call).metrics, answer: media{"text/plain"},
		about: "Count what needs attention, for Prometheus.",
	}}
}

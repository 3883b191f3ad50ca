package circle

// No limit here can refuse an eviction. The first two bound one record, and a
// writer can always meet them by citing fewer heads. The others restrain joins
// and floods only.
const (
	// MaxRecordSize bounds the bytes of a record.
	MaxRecordSize = 8 << 10
	// MaxParents bounds the records that one record cites.
	MaxParents = 64
	// MaxMembers is where Log.Join stops. It is no rule of validity, since
	// concurrent joins could pass it without any one of them being at fault.
	MaxMembers = 32
	// MaxHeard bounds the members that Log.Hear lets a peer bring the circle to.
	MaxHeard = 2 * MaxMembers
	// MaxStanding does the same for the records that live members have signed.
	// Evicting the signer of a flood takes its records out of the count.
	MaxStanding = 1024
	// MaxSponsored is the count of such records at which Log.Join stops. The rest
	// is room for evictions, and for joins that were made apart.
	MaxSponsored = MaxStanding - 4*MaxMembers
	// MaxRescued is the count at which Log.JoinByRescue stops.
	MaxRescued = MaxStanding - 2*MaxMembers
)

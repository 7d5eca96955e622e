package kafka

// code is one of the protocol's errors.
type code = int16

const (
	noError                   code = 0
	unknownTopicOrPartition   code = 3
	notLeader                 code = 6
	offsetMetadataTooLarge    code = 12
	coordinatorLoading        code = 14
	coordinatorNotAvailable   code = 15
	notCoordinator            code = 16
	illegalGeneration         code = 22
	inconsistentGroupProtocol code = 23
	invalidGroupID            code = 24
	unknownMemberID           code = 25
	invalidSessionTimeout     code = 26
	rebalanceInProgress       code = 27
	topicAuthorizationFailed  code = 29
	groupAuthorizationFailed  code = 30
	unsupportedSASLMechanism  code = 33
	unsupportedVersion        code = 35
	transactionsNotAuthorized code = 53
	saslAuthenticationFailed  code = 58
	groupMaxSizeReached       code = 81
	fencedInstanceID          code = 82
)

// These stop a reader that would otherwise miss records. Clients report them, and do not move on by themselves.
const (
	offsetLost   = topicAuthorizationFailed
	groupStopped = groupAuthorizationFailed
)

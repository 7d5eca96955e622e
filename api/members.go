package api

// PathMembers is for edges: GET, answered by Members. Like PathMetrics it needs no token, so a proxy should not pass it on.
const PathMembers = "/members"

// Members lists the validators that one of them can reach, itself included.
type Members struct {
	LogID   LogID    `json:"log_id"`
	Members []Member `json:"members"`
	// Replicas are apart, since they are for readers.
	Replicas []Member `json:"replicas,omitempty"`
}

// Member says where a validator's client ports are, each as host:port.
type Member struct {
	Name string `json:"name"`
	HTTP string `json:"http"`
	// GRPC is empty if the validator has no such port.
	GRPC string `json:"grpc,omitempty"`
	// Replica says which of the lists it belongs in.
	Replica bool `json:"-"`
}

package api

// GatewayMatch asks for the gateways that have one of the names, and for the first
// two that have or had each of the keys. Each list holds at most MaxNewGateways.
type GatewayMatch struct {
	Names []string `json:"names,omitempty"`
	Keys  [][]byte `json:"keys,omitempty"`
}

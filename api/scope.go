package api

// Scope says whom a refused or unknown result speaks of.
type Scope string

const (
	// ScopeCluster is the default: any validator would answer the same.
	ScopeCluster Scope = ""
	// ScopeValidator means that another validator may take the write at once. The
	// hint then applies only if none does.
	ScopeValidator Scope = "validator"
)

// HeaderProxy, on a write request, is how a proxy says what it does with the request.
const HeaderProxy = "Weir-Proxy"

// The values of HeaderProxy.
const (
	// ProxyReroutes says that the proxy takes a 503 to mean "use another validator".
	// A refusal that speaks of the cluster then has the status 429.
	ProxyReroutes = "reroutes"
	// ProxyResent says that the proxy has already sent the request once, and got no
	// answer. That attempt may commit, so a refusal is reported as unknown.
	ProxyResent = "resent"
)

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
	// ProxyOnce says only that the proxy sends no write twice.
	ProxyOnce = "once"
)

// HeaderFrom is on every answer to a batch or to PathInfo, over gRPC too. It holds the port from which the
// request came, or FromProxy. So a client can tell whether a proxy may have hidden an earlier attempt.
// A proxy that sends HeaderProxy gives its own client's port in this header, so that it vouches for no proxy in front of it.
const HeaderFrom = "Weir-From"

// ConnectionHop goes in the Connection header of a proxy that sends HeaderFrom. HTTP has
// any further proxy drop that header, so the first vouches for none behind it either.
const ConnectionHop = "weir-hop"

// FromProxy says that the request had a HeaderProxy and no port, and so came from a proxy that hides no resend.
const FromProxy = "proxy"

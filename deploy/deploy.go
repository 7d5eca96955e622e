// Package deploy embeds the proxy configurations, so that the lab tests the
// very files that operators copy.
package deploy

import _ "embed"

// Nginx is nginx.conf.
//
//go:embed nginx.conf
var Nginx string

// HAProxy is haproxy.cfg.
//
//go:embed haproxy.cfg
var HAProxy string

// Package silence ends TCP connections whose other end has gone.
package silence

// Package names runs validators, clients and the shipped proxies by name, in a network of
// their own, while packets are lost and the name server fails or changes its answers.
package names

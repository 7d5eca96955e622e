// Package kafka tests the Kafka port with real clients. It is a module of its own, so that Weir does not depend on them.
// It needs kcat, Python's confluent_kafka, and `npm ci` in the folder clients.
package kafka

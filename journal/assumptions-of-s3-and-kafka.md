# What the code assumes of S3 and of Kafka

The archive had met only SeaweedFS, and the Kafka port five clients. So their assumptions were checked against documents and source: Amazon's API reference and user guide (mostly as its SDKs and others quote them), minio-go 7.4.1, kmsg 1.15.1, kafkajs, and Apache Kafka's message README and Java client. Nothing was run against Amazon's service or the Java client.

## S3

| Assumption | Source | Result |
| --- | --- | --- |
| An upload is whole or absent. | PutObject | It holds. |
| A listing shows a new object at once. | The consistency model | It holds. |
| A listing is sorted, so its first manifest is the newest. | ListObjectsV2 | **False for directory buckets.** An uploader would notice, but a restore from a copy there would take any manifest. A listing now reads 16 names at least, and fails unless they are sorted. With very few manifests it can pass by chance, and is then right. |
| Any number of names can be asked for. | ListObjectsV2 | A page has 1,000 at most, and the request now says no more. minio-go follows the pages. |
| A listing that is cut short fails. | `api-list.go` | It ends in silence when its context does, and the code already checks that. |
| A missing object gives `NoSuchKey`. | GetObject | Only with `s3:ListBucket`, which Weir needs anyway. Otherwise the archive counts as unavailable, which holds retention. |
| Only the store says `NoSuchKey`. | `api-error-response.go` | False: a proxy's bare 404 reads the same. A salvage would have reported the object as lost. Now only the store's own error document counts. |
| `AWS_ENDPOINT_URL` names the endpoint. | Service-specific endpoints | **`AWS_ENDPOINT_URL_S3` goes first.** With only that set, requests went to Amazon. It is now obeyed. |
| Any `credential_process` works. | `file_aws_credentials.go` | The library gives it no timeout, so Weir runs it itself, and kills it after 30 s. It is split at spaces with no quoting, and the error says so. |

## Kafka

| Assumption | Source | Result |
| --- | --- | --- |
| A request's header has no tagged fields. | The message README | **Tags may be added to a released version,** and servers must ignore them. They closed the connection, and are now passed over. |
| A false count of tags costs little. | kmsg's `api.go` | It holds: the loop ends with the input. |
| `OFFSET_OUT_OF_RANGE` makes a client skip, and `TOPIC_AUTHORIZATION_FAILED` reaches its caller. | `FetchCollector` | Both hold. |
| A fetch may fail with errors 3, 6 and 29. | `FetchCollector` | It holds. Errors 3 and 6 make the client ask for metadata. |
| The Java client keeps the top half of the brokers' IDs. | `AbstractCoordinator` | It holds: it subtracts the ID from 2³¹ − 1. |
| A batch's checksum is a CRC-32C of all after it. | kmsg | It holds. |
| A new member may join in one request. | kmsg, on KIP-394 | Kafka asks for two, so that a client which gives up leaves no member behind. Here that member stays until its session ends. This is unchanged. |
| A client asks for metadata after a timeout. | kafkajs's `consumerGroup.js` | **False.** See below. |

## kafkajs beside a frozen validator

A fetch from a paused validator times out after 30 s. kafkajs renews its metadata after a closed connection or a leader's error, but not after a timeout. Its log showed it going back every 30 s, and its metadata lasts five minutes.

So a validator now fails one fetch with `NOT_LEADER_OR_FOLLOWER` when another has gone. Three groups of two members ran once on each build, on two cores, which the second run shared with other tests:

| Pause | Before | After |
| --- | --- | --- |
| First | One group took 7 s, and the next still lacked records after two minutes. | 30, 30 and 92 s |
| Second | Not reached | At most 94 s |
| Third | Not reached | A group still lacked records after two minutes. |

This is only part of a cure. In the third pause, the member that was examined fetched from the frozen validator alone, so no other could tell it. No run skipped a record.

The rest is the client's. In twelve more pauses, another validator's metadata dropped the frozen one within 0.6 s. Each row is one run of six pauses, with the same groups:

| kafkajs's settings | Seconds until every group had every record |
| --- | --- |
| The consumer's `metadataMaxAge: 5000` | 62, 33, 63, 42, 33, 93 |
| Also the client's `requestTimeout: 10000` | 22, 32, 61, 11, 32, 61 |

The manual gives both. Why some waits still come in steps of 30 s was not examined.

## Other finds of the same reading

- A read by shard and time took a summary's count of undated records, which is of all shards. It now reads those records.
- Consuming 100 records took 61 to 64 ms, since the release waited 50 ms behind the worker's own claim. Claims and releases now wait only for the next tick, and one run gave 19 to 24 ms.
- Two guesses at the settlement test's timeout were wrong. A validator that is cut off does not go on answering `shard_held`, and a request that a pause cuts short gets no error that ends a worker. The cause is still unknown.

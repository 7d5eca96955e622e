# An added Kafka group is stopped if no broker has the archive's key (open)

Found by a black-box test by a model that had not written the code.

Only a validator with no Kafka port has the key. `weir consumer add` starts the consumer in the archive, where no broker can read. Its group gets `GROUP_AUTHORIZATION_FAILED`, while the list says `idle`, and `--skip-trimmed` changes nothing.

The command cannot know that the consumer is for Kafka, and to let the group go on at the trim point would skip records in silence. So the group still stops, and the validator now logs the cause and both ways out. A fix needs brokers that read through the key's holder, which was not built.

## Test

`test/known/bugs/added-kafka-group-is-stopped-if-no-broker-has-the-key.py` shows it.

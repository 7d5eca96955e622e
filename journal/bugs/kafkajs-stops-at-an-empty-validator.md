# kafkajs stopped for good at an empty validator

Found by a black-box test by a model that had not written the code.

## How it showed

When a follower came back with an empty disk, two to six of twelve kafkajs groups crashed with a failed login.

## Cause

The validator could not judge the token yet, and closed the connection. kafkajs takes any failure of SaslAuthenticate for a refusal.

## Fix

The validator proves itself current during the handshake, and otherwise closes the connection there, before the token is sent.

## Test

`TestAValidatorThatIsNotCurrentAsksForNoToken`.

## Cost

Each login takes a barrier.

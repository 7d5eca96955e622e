# A gRPC ping cut off a slow upload

Found by a black-box test by a model that had not written the code.

## How it showed

At 128 kbit/s a write of 256 KiB never committed over gRPC, whatever the timeout.

## Cause

The ping waited in the socket behind the payload, and had only 5 s.

## Fix

A ping has 35 s. On Linux, TCP still gives up on a packet that is unacknowledged for 5 s, which tells a dead line from a slow one. Idle connections are pinged too, since gRPC forgets a ping when the last call ends.

## Test

`TestAPingDoesNotCutOffASlowUpload`. The limit on TCP was checked only by the script that drops packets, in which a write went on after 15 s.

## What else was weighed or tried

The timeout cannot come from `Config.Timeout`, because transports are dialled before there is a client.

## Cost

A connection whose peer acknowledges packets and answers nothing is replaced after 45 s and not 15 s, as is any dead one outside Linux. Below about 50 kbit/s the largest write is still cut off.

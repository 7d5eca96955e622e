# A librdkafka job never got the end of a quiet partition while the log took writes

Found by a black-box test by a model that had not written the code. No release has it.

## How it showed

`kcat -e` on an empty partition had not ended after 30 s, while another took 50 writes a second.

## Cause

librdkafka signals the end only when an answer's high watermark is the offset that it asked for, and every answer's marker moved that.

## Fix

Once it has reached the log's end, it gets a marker only every five seconds.

## Test

`TestLibrdkafkaIsShownAQuietPartitionsEndWhileTheLogMoves`, and the script of this name.

## Cost

Its place in a quiet partition may be five seconds old.

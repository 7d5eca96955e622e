# Replays use up a gateway's share (open)

Found by a black-box test by a model that had not written the code. Duplicates are charged to their gateway, so in a rush anyone who has read one of its records can get its writes refused.

`7fe300b8` judged writes that were not surely new on a second account. That was undone, since a flooder then got up to three shares after the black box's faults. Charging both accounts did not cure that.

`test/known/bugs/replays-use-up-a-gateways-share.py` shows it.

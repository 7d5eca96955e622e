# A gateway whose weight was put back stayed shut out

Found by a black-box test by a model that had not written the code.

**How it showed.** In a rush, a gateway's weight was lowered to 0.01 and then put back to 1. From 5 to 25 s later it offered a sixth of its pace, and got none of ten writes in.

**Cause.** A bucket counts bytes divided by the weight. The debt of its last write stayed at the old weight, and took 35 s to leak.

**Fix.** `Gate.SetWeight` scales the bucket's debt and use when the weight rises. A lowered weight applies only to later writes, as before. The same case now gets all ten in. A gateway that was already given a long hint still waits that out, for at most a minute.

**Test.** `TestARaisedWeightAppliesAtOnce`.

**Cost.** None.

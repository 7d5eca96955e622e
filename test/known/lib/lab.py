"""All that a check may use."""
from disks import *
from outbox import *
from proxies import *
from shipped import haproxy, nginx

# Releases 0.2.0 and 0.3.0.
OLD_WEIR, WEIR_0_3_0 = PROGRAMS / "weir-0.2.0", PROGRAMS / "weir-0.3.0"

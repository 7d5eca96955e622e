"""All that a check may use."""
from disks import *
from outbox import *
from proxies import *
from shipped import haproxy, nginx

# Release 0.2.0, and the TypeScript client of this checkout.
OLD_WEIR, NODE_LIBRARY = PROGRAMS / "weir-0.2.0", PROGRAMS / "typescript/dist/src/index.js"

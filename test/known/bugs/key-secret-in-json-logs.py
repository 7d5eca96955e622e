"""A Go program logs its key with log/slog. The secret must not appear. --control uses the text handler in place of the JSON one."""
from lab import *

subprocess.run([WEIR, "gateway", "keygen", "shop", "--out", ROOT / "shop.key"], check=True, capture_output=True)
text = (ROOT / "shop.key").read_bytes()
seed = base64.b64decode(text.split(b"-----")[2])[-32:]
logged = subprocess.check_output([PROGRAMS / "logkey", ROOT / "shop.key", "text" if "--control" in sys.argv else "json"], text=True)
want(not any(gap.join(map(str, seed)) in logged for gap in ", "), "the log line holds all 32 bytes of the gateway's secret key")
finish("the secret is hidden: " + logged)

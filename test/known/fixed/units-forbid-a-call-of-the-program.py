"""Every system call that the program's source names must pass the filter of each shipped unit. A rare path, such as a repair, may be its only user."""
from lab import *
from units import allowed_by, calls
import re

files = subprocess.check_output(["go", "list", "-deps", "-f", '{{if and .Module .Module.Main}}{{range .GoFiles}}{{$.Dir}}/{{.}}\n{{end}}{{end}}', "./cmd/weir"], text=True)
source = "".join(open(path).read() for path in files.splitlines() if path and "/internal/lab/" not in path)  # no unit runs the lab
words = re.findall(r"\b(?:unix|syscall)\.SYS_(\w+)", source) + re.findall(r"\b(?:unix|syscall)\.(\w+)\(", source)
known = {name.replace("_", ""): name for name in calls("@known") - {"syscall"}}  # which is Go's word for any call
named = {known[key] for word in words if (key := word.lower().replace("_", "")) in known}
need({"fdatasync", "flock"} <= named, f"the search found only {sorted(named)}")
for unit in sorted(pathlib.Path("deploy").glob("*.service")):
    forbidden = sorted(named - allowed_by(unit.name))
    want(not forbidden, f"{unit} forbids {forbidden}")
finish(f"each unit allows all {len(named)} calls")

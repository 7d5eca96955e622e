"""The system call filters of the units in deploy/, for a process that systemd does not start."""
import subprocess, sys

FILTER = """
import ctypes, errno, os, sys
seccomp = ctypes.CDLL("libseccomp.so.2")
seccomp.seccomp_init.restype = ctypes.c_void_p
rules = ctypes.c_void_p(seccomp.seccomp_init(0x50000 | errno.EPERM))
for name in sys.argv[1].split():
    if (number := seccomp.seccomp_syscall_resolve_name(name.encode())) >= 0:
        seccomp.seccomp_rule_add(rules, 0x7FFF0000, number, 0)
assert seccomp.seccomp_load(rules) == 0
os.execv(sys.argv[2], sys.argv[2:])
"""


def calls(name):
    """Expands a group as this machine's systemd does."""
    if not name.startswith("@"):
        return {name}
    lines = subprocess.check_output(["systemd-analyze", "syscall-filter", name], text=True).splitlines()[1:]
    return set().union(*(calls(line.strip()) for line in lines if line.strip() and "#" not in line))


def allowed_by(unit):
    allowed = set()
    for line in open(f"deploy/{unit}"):
        if line.startswith("SystemCallFilter="):
            listed = set().union(*map(calls, line.split("=")[1].lstrip("~").split()))
            allowed = allowed - listed if "=~" in line else allowed | listed
    return allowed


def under(unit):
    """The words to put before a command."""
    return sys.executable, "-c", FILTER, " ".join(allowed_by(unit))

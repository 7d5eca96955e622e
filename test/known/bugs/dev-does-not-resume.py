"""`weir dev` is stopped and run again, after `weir validator remove v3`. It must resume, or say why not, within a minute.
--token removes the founder's token instead. --control changes nothing."""
from lab import *

folder = ROOT / "dev"
env = os.environ | {"WEIR_PROFILE": str(folder / "profile.yaml"), "WEIR_STATE_DIR": str(ROOT / "notes")}


def weir(*words, **more):
    done = subprocess.run([WEIR, *words], env=env | more, capture_output=True, text=True, timeout=60)
    need(done.returncode == 0, f"weir {words[0]} failed: {done.stderr}")
    return done.stdout


def dev(name):
    process = spawn(WEIR, "dev", "-n", 3, "--dir", folder, "--port", 25401, stdout=open(ROOT / name, "w"), stderr=subprocess.STDOUT)
    atexit.register(lambda: (process.send_signal(signal.SIGINT), process.wait(30)))
    wait(lambda: "Weir is ready" in (ROOT / name).read_text() or process.poll() is not None, 60)
    return process, (ROOT / name).read_text()


first, said = dev("first.txt")
need("Weir is ready" in said, said)
if "--token" in sys.argv:
    weir("token", "remove", "founder", WEIR_TOKEN=weir("token", "add", "mine", "--role", "admin").strip())
elif "--control" not in sys.argv:
    weir("validator", "remove", "v3")
time.sleep(3)
first.send_signal(signal.SIGINT)
first.wait(30)
second, said = dev("second.txt")
want("Weir is ready" in said or second.poll() is not None, f"after a minute the second `weir dev` has neither started nor exited, and has printed {said!r}")
finish("it printed: " + said.splitlines()[0] if said else "")

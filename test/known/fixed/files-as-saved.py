"""Files as people save or type them. Each must be read as meant, or be refused with its cause. With --control each is in its plain form."""
from lab import *

control = "--control" in sys.argv
c = Cluster(1).found()
v, jobs = c[0], itertools.count()
plain = v.config.read_text()

# A path that was pasted from a word processor or a wiki, or that a template left unfinished.
volume = ROOT / "volume"
volume.mkdir()
for typed in f"\u201c{volume}\u201d", f"{volume}\u00a0", f"{volume}/{{{{ name }}}}", "<no value>":
    other = Cluster(1, name=f"typed-{next(jobs)}")[0]
    other.config.write_text(other.config.read_text().replace("data: data", f"data: {volume / other.cluster.folder.name if control else typed}"))
    if c.weir("serve", "--check", "--config", other.config).returncode == 0:
        other.start()
        need(wait(lambda: other.call("/healthz")[0] == 200, 10), f"it did not start: {other.last_words()}")
        want(control, f"data: {ascii(typed).replace(str(volume), '/VOLUME')} is \"in order\", and the validator runs in a new folder of that very name")
        other.stop()

# What --check passes must start.
for key, typed in ("archive_identity", "archiv.key"), ("runtime_dir", str(volume / "run")), ("data", str(c.profile)):
    other = Cluster(1, name=f"typed-{next(jobs)}")[0]
    control or other.configure(**{key: typed})
    if c.weir("serve", "--check", "--config", other.config).returncode == 0:
        other.start()
        wait(lambda: not other.alive() or other.call("/healthz")[0] == 200, 10)
        want(other.alive(), f"with a wrong {key}, --check says \"in order\" and the start then fails")
        print(other.last_words())


def written(raw):
    (ROOT / "in.txt").write_bytes(raw)
    first = v.status()["last_position"] + 1
    done = c.weir("write", "--job", f"job-{next(jobs)}", "--created", CREATED, "--file", ROOT / "in.txt")
    return None if done.returncode == 2 or done.stderr else [r["payload"] for r in records(c, "--from", first)]


lines = ["ann,Zo\u00eb,12.50", "bo,cy,3.00"]
text, meant = "\r\n".join(lines) + "\r\n", [line.encode() for line in lines]
for form, raw in {
    "PowerShell's UTF-16": text.encode("utf-16"),
    "Excel's CSV UTF-8": text.encode("utf-8-sig"),
    "Excel's plain CSV, in Windows-1252": text.encode("cp1252"),
    "Excel's cleared rows": (text + ",,\r\n,,\r\n").encode(),
    "TextEdit's rich text": b"{\\rtf1\\ansi\\ansicpg1252\n{\\fonttbl\\f0 Helvetica;}\n\\f0 ann,Zo\\'eb,12.50\\\nbo,cy,3.00}",
    "a Mac's line ends": text.replace("\n", "").encode(),
}.items():
    got = written(text.encode() if control else raw)
    want(got in (None, meant), f"{form}: weir write commits {[p for p in got or [] if p not in meant][:1]} with no warning")

key = c.must("gateway", "keygen", "cafe", "--out", ROOT / "cafe.key").strip()
for form, sheet in {
    "sep=": f"sep=;\r\nname;public_key;weight\r\ncafe;{key};2,5\r\n",
    "Export-Csv": f'#TYPE Row\r\n"name","public_key","weight"\r\n"cafe","{key}","2.5"\r\n',
    "a key that Excel took for a formula": "name,public_key,weight\r\ncafe,#NAME?,2.5\r\n",
    "a weight that Excel took for a date": f"name;public_key;weight\r\ncafe;{key};02. Mai\r\n",
    "a misspelt heading": f"name,public_key,wieght\r\ncafe,{key},2.5\r\n",
}.items():
    (ROOT / "list.csv").write_text(sheet, newline="")
    done = c.weir("gateway", "import", ROOT / "list.csv", "--check")
    want("2.5" in done.stdout or done.stderr, f"{form}: the list is misread with no warning")
finish("each file was read as meant, or refused")

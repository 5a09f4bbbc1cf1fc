"""What systemd would make of a packaged unit. No test can run systemd itself."""

import re
from pathlib import Path


def setting(unit: Path, name: str) -> list[str]:
    return re.findall(rf"^{name}=(.*)$", unit.read_text().replace("\\\n", ""), re.M)


def covering_mounts(unit: Path) -> str:
    """Shell commands that hide what the unit hides. They need mounts of their own."""

    def paths(name: str) -> list[str]:
        return [word.lstrip("-").split(":")[0] for word in " ".join(setting(unit, name)).split()]

    kept = dict(enumerate(paths("BindPaths"), 3))
    script = [f"exec {held}<{path}" for held, path in kept.items()]
    script += [f"mount -t tmpfs -o mode=755 tmpfs {path}" for path in paths("TemporaryFileSystem")]
    for held, path in kept.items():
        script += [f"mkdir -p {path}", f"mount -c --bind /proc/self/fd/{held} {path}"]
        script += [f"exec {held}<&-"]
    script += [f"mount -t tmpfs -o ro tmpfs {path} || true" for path in paths("InaccessiblePaths")]
    return "".join(line + "; " for line in script)

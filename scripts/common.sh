# Sourced by the other scripts: the Debian packages that each needs, and how to get them.

build_packages=(
  g++ cmake ninja-build libboost-dev libcli11-dev libfmt-dev libgcrypt20-dev liblmdb-dev
  libseccomp-dev libsodium-dev libspdlog-dev libtomlplusplus-dev nlohmann-json3-dev
)
# For scripts/debian-source.sh.
build_packages+=(debian-archive-keyring dpkg-dev make perl)
demo_packages=(curl python3)
test_packages=(
  libnss-wrapper libpcre2-8-0 libwrap0 openssh-client python3-prometheus-client
  libgmock-dev libgtest-dev librapidcheck-dev python3-pytest python3-pytest-xdist
  chromium curl dpkg-dev faketime file firefox-esr iproute2 man-db nftables strace systemd
  lintian python3-websockets torsocks util-linux
)
test_packages+=(bindfs microsocks obfs4proxy tinyproxy-bin)
test_packages+=(aria2 ffmpeg git lftp pkgconf rclone wget)
test_packages+=(wine wine64)
windows_packages=(autoconf automake g++-mingw-w64-x86-64-posix libtool)
sanitizer_packages=(clang-22 libclang-rt-22-dev llvm-22)
# This clang-tidy skips system headers, where Debian's default one spends most of its time.
lint_packages=(libbenchmark-dev nettle-dev clang-format clang-tidy-22 flake8 git mypy)

# Debian's Python modules are seen by Debian's interpreter alone.
python=/usr/bin/python3
[[ -x $python ]] || python=python3

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# Installs those of the named packages that are missing. On another system it only names them.
need() {
  if ! command -v apt-get >/dev/null; then
    echo "This is not Debian. If the next step fails, install the equivalents of: $*" >&2
    return
  fi
  local package missing=()
  for package; do
    [[ $(dpkg-query -W -f '${db:Status-Status}\n' "$package" 2>/dev/null) =~ (^|$'\n')installed ]] ||
      missing+=("$package")
  done
  ((${#missing[@]})) || return 0

  echo "Installing ${missing[*]}" >&2
  local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
  # One unreachable source need not stop the installation.
  as_root "${apt[@]}" update >&2 || true
  if ! as_root "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >&2; then
    echo "Could not install: ${missing[*]}" >&2
    return 1
  fi
}

# Installing these would start them, and again at each boot. The tests need only their programs,
# or install them from archives/ into a throwaway copy of the system.
unpack_servers() {
  [[ ! -d build/servers/archives ]] && command -v apt-get >/dev/null || return 0
  local folder package
  folder=$(mktemp -d)
  as_root apt-get -q update >&2 || true
  (cd "$folder" && apt-get -q download busybox-static nginx openssh-server prometheus >&2)
  for package in "$folder"/*.deb; do dpkg -x "$package" "$folder/servers"; done
  mkdir -p "$folder/servers/archives/partial"
  as_root apt-get -qy install --download-only --reinstall --no-install-recommends \
    -o Dir::Cache::archives="$folder/servers/archives" lua-unbound postfix prosody >&2
  as_root chown -R "$EUID" "$folder"
  mkdir -p build
  rm -rf build/servers
  mv "$folder/servers" build/
  rm -r "$folder"
}

# A compiler takes up to 1 GiB, so memory may allow fewer jobs than there are cores.
job_count() {
  local cores gibibytes
  cores=$(nproc)
  gibibytes=$(awk '/^MemAvailable/ { print int($2 / 1048576) + 1 }' /proc/meminfo)
  echo $((cores < gibibytes ? cores : gibibytes))
}

# Scripts that load the machine hold a shared lock on this file, until they end or wait for quiet.
announce_load() {
  exec 8<scripts/common.sh
  flock --shared 8
  # A process that is left behind has the descriptor too.
  trap 'flock --unlock 8' EXIT
}

# Returns when no other script of this checkout loads the machine.
await_quiet() {
  flock --unlock 8
  flock scripts/common.sh true
}

# configure FOLDER [CMAKE OPTION...]
configure() {
  local folder=$1 first_time=()
  shift
  [[ -f $folder/CMakeCache.txt ]] || first_time=(-G Ninja -DBUILD_TESTING=OFF)
  cmake -S . -B "$folder" "${first_time[@]}" --log-level=WARNING "$@" >&2
}

# Sourced by the scripts that build a library from a newer Debian's source package, into the user's
# cache. That needs no root, and changes none of the system's libraries or package sources.
# They set `name`, `package`, `version`, `checksum` (of the .dsc file, which holds the checksums of
# the rest), `series` (a pattern for the versions that may succeed it), `archives` and `options`,
# and define `compile FOLDER`, which runs in the unpacked source. Their one argument, if any, is the
# system to build for, such as x86_64-w64-mingw32.
source scripts/common.sh

host=${1-}

# apt checks Debian's signature on the index, and each file against the index.
fetch() {
  local keyring=/usr/share/keyrings/debian-archive-keyring.gpg
  mkdir -p lists/partial none
  printf "deb-src [signed-by=$keyring] http://deb.debian.org/%s main\n" "${archives[@]}" >sources.list
  local apt=(
    apt-get -q -o "Dir::Etc::SourceList=$PWD/sources.list" -o "Dir::Etc::SourceParts=$PWD/none"
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD" -o APT::Get::Only-Source=true
  )
  "${apt[@]}" update --error-on=any
  if "${apt[@]}" source --print-uris "$package=$version" >/dev/null; then
    "${apt[@]}" source --download-only "$package=$version"
    echo "$checksum  ${package}_$version.dsc" | sha256sum --check
  else
    # Debian withdraws a version once it has published a newer one.
    "${apt[@]}" source --download-only "$package"
    local successor
    successor=$(sed -n 's/^Version: //p' "$package"_$series.dsc | head -1)
    dpkg --compare-versions "$successor" gt "$version"
    echo "Debian has replaced $package $version, so this is its signed successor, $successor" >&3
  fi
}

build() {
  fetch
  dpkg-source --extract "$package"_*.dsc source
  local done=$PWD/done
  cd source
  # One compiler for every build folder, whichever of them asks first.
  unset CFLAGS CXXFLAGS CPPFLAGS LDFLAGS
  export CC=${host:+$host-}gcc CXX=${host:+$host-}g++
  compile "$done"
  cp debian/copyright "$done"
  dpkg-parsechangelog --show-field Version >"$done/version"
  mv "$done" "$prefix"
}

# Prints the library's folder, and builds it first if the cache lacks it.
provide() {
  local cache=${XDG_CACHE_HOME:-$HOME/.cache}/lanternhouse
  prefix=$cache/${name,,}-$(echo "$checksum ${host:-$(uname -m)} ${options[*]}" | sha256sum | cut -c1-16)
  mkdir -p "$cache"
  exec 9>"$cache/${name,,}$host.lock"
  flock 9
  if [[ ! -d $prefix ]]; then
    if ! command -v apt-get >/dev/null; then
      echo "This is not Debian. See docs/development.md#libraries for how to supply $name." >&2
      exit 1
    fi
    echo "Building $name from $package $version, once, in $cache" >&2
    work=$(mktemp -d "$cache/work.XXXXXX")
    trap '[[ -d $prefix ]] || tail -n 20 "$work/log" >&2; rm -rf "$work"' EXIT
    (cd "$work"; build 3>&2 >log 2>&1)
  fi
  echo "$prefix"
}

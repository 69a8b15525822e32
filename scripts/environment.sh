# Sourced from the repository root by the test scripts.
# shellcheck shell=bash

shopt -s nullglob
export CBB_TOOLS_DIRECTORY="${CBB_TOOLS_DIRECTORY:-$PWD/target/tools}"
export PATH="$CBB_TOOLS_DIRECTORY/bin:$PATH"
# The exit status of a script that cannot run on this machine.
SKIPPED_STATUS=77
mkdir -p "$CBB_TOOLS_DIRECTORY/bin"

# Usage: install_conda_program PROGRAM PACKAGE [DIRECTORY_IN_PACKAGE]
# Links PROGRAM of the conda-forge package PACKAGE into $CBB_TOOLS_DIRECTORY/bin,
# unless PROGRAM is already on PATH. Without micromamba, it returns $SKIPPED_STATUS.
install_conda_program() {
  local program=$1 package=$2 prefix="$CBB_TOOLS_DIRECTORY/conda/$1"
  command -v "$program" >/dev/null && return
  if ! command -v micromamba >/dev/null; then
    echo "$program is not on PATH; install it, or install micromamba so that this script can" >&2
    return "$SKIPPED_STATUS"
  fi
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "$package"
  ln -sf "$prefix/${3:-bin}/$program" "$CBB_TOOLS_DIRECTORY/bin/$program"
}

# Usage: unpack_debian_program PROGRAM PACKAGE
# Copies /usr/bin/PROGRAM out of a Debian package, which needs no root and starts no
# service, unless PROGRAM is already on PATH. Without apt, it returns $SKIPPED_STATUS.
unpack_debian_program() {
  local program=$1 package=$2 directory="$CBB_TOOLS_DIRECTORY/debian/$1"
  command -v "$program" >/dev/null && return
  mkdir -p "$directory"
  if ! (cd "$directory" && apt-get download --quiet "$package"); then
    echo "$program is not on PATH; install it, or run apt-get update so that this script can" >&2
    return "$SKIPPED_STATUS"
  fi
  dpkg-deb --extract "$directory"/*.deb "$directory"
  cp --remove-destination "$directory/usr/bin/$program" "$CBB_TOOLS_DIRECTORY/bin/"
}

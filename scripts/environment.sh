# Sourced from the repository root by the test scripts.
# shellcheck shell=bash

shopt -s nullglob
export CBB_TOOLS_DIRECTORY="${CBB_TOOLS_DIRECTORY:-$PWD/target/tools}"
export PATH="$CBB_TOOLS_DIRECTORY/bin:$PATH"
mkdir -p "$CBB_TOOLS_DIRECTORY/bin"

# Usage: install_conda_program PROGRAM PACKAGE
# Links PROGRAM of the conda-forge package PACKAGE into $CBB_TOOLS_DIRECTORY/bin,
# unless PROGRAM is already on PATH.
install_conda_program() {
  local program=$1 package=$2 prefix="$CBB_TOOLS_DIRECTORY/conda/$1"
  command -v "$program" >/dev/null && return
  if ! command -v micromamba >/dev/null; then
    echo "$program is not on PATH; install it, or install micromamba so that this script can" >&2
    return 1
  fi
  micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge "$package"
  ln -sf "$prefix/bin/$program" "$CBB_TOOLS_DIRECTORY/bin/$program"
}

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

# Builds the binary and the C library, and puts their directory, $binary_directory, on PATH.
# With `--examples`, Cargo resolves features as for the tests, so it reuses what they have compiled.
# Its arguments are passed to Cargo.
build_workspace() {
  cargo build --locked --workspace --lib --bins --examples "$@"
  binary_directory=$(realpath "${CARGO_TARGET_DIR:-target}/debug")
  PATH="$binary_directory:$PATH"
}

# Usage: build_wheel OUTPUT_DIRECTORY
# The wheel's dependencies have other features than the workspace's, so it has its own target directory.
# Its Python environment is kept, because Cargo compiles the module again for an interpreter at another path.
build_wheel() {
  local environment="$CBB_TOOLS_DIRECTORY/maturin"
  python3 -m venv "$environment"
  "$environment/bin/pip" install --quiet --disable-pip-version-check \
    --constraint bindings/python/requirements-test.txt maturin
  "$environment/bin/maturin" build --locked --profile dev --compatibility linux --interpreter "$environment/bin/python" \
    --manifest-path bindings/python/Cargo.toml --target-dir "${CARGO_TARGET_DIR:-target}/wheel" --out "$1"
}

# Prints the number of cores that the tests are to fill: the machine's, times $CBB_LOAD_FACTOR.
count_cores() {
  echo $(($(nproc) * ${CBB_LOAD_FACTOR:-1}))
}

# Prints how many checks, and how many tests of one check, run at once: one for every four cores.
count_workers() {
  echo $((($(count_cores) + 3) / 4))
}

# Usage: create_python_environment ARGUMENT_OF_PIP_INSTALL...
# Activates a new virtual environment in $work_directory, which is removed when the script exits.
# Without Python 3.11 or later, it returns $SKIPPED_STATUS.
create_python_environment() {
  if ! python3 -c 'import ensurepip, sys; sys.exit(sys.version_info < (3, 11))'; then
    echo "python3 must be version 3.11 or later, with the modules venv and ensurepip" >&2
    return "$SKIPPED_STATUS"
  fi
  work_directory=$(mktemp -d)
  trap 'rm -rf "$work_directory"' EXIT
  python3 -m venv "$work_directory/venv"
  PATH="$work_directory/venv/bin:$PATH"
  export PYTHONDONTWRITEBYTECODE=1
  pip install --quiet --disable-pip-version-check "$@"
}

# Usage: lint_python ARGUMENT_OF_MYPY...
# Checks the lints and the formatting of the current directory, and then the types.
lint_python() {
  ruff check --no-cache .
  ruff format --no-cache --check .
  mypy --cache-dir "$work_directory/mypy" "$@"
}

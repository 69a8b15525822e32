cmake_minimum_required(VERSION 3.16)
project(cbb LANGUAGES C CXX)

set(CBB_LIBRARY "${CMAKE_CURRENT_SOURCE_DIR}/../../target/release/libcbb_c.so"
    CACHE FILEPATH "The library that `cargo build --release -p cbb-c` builds")

# Use from another project: add_subdirectory(this directory), then link to cbb::cbb.
add_library(cbb::cbb SHARED IMPORTED GLOBAL)
set_target_properties(cbb::cbb PROPERTIES
    IMPORTED_LOCATION "${CBB_LIBRARY}"
    IMPORTED_NO_SONAME TRUE
    INTERFACE_INCLUDE_DIRECTORIES "${CMAKE_CURRENT_SOURCE_DIR}/include")

if(CMAKE_SOURCE_DIR STREQUAL CMAKE_CURRENT_SOURCE_DIR)
  set(CMAKE_C_STANDARD 11)
  set(CMAKE_CXX_STANDARD 17)
  add_compile_options(-O2 -Wall -Wextra -Wpedantic -Werror)
  foreach(source examples/detect.c examples/brake.cpp tests/invalid_arguments.c
      benchmarks/machine_floor.c benchmarks/record_latency.c)
    get_filename_component(name ${source} NAME_WE)
    add_executable(${name} ${source})
    target_link_libraries(${name} cbb::cbb)
  endforeach()
endif()
